# The memory of unary calls

gRPC returns a connection's window on receipt, limits no stream count, and decodes a request before any interceptor runs. It also
queues a response for as long as its client does not read. Only admitted writes were bounded.

## Options

Only the last was built.

1. `MaxConcurrentStreams` counts the streams of one connection, not bytes, and would limit peers too.
2. A size header from the Go client does not cover other clients.
3. A reservation of the largest message for each call admits five calls in 192 MiB.
4. `transport.UnaryLimiter` reads the message's length prefix, reserves that, and only then reads the rest. It needs two exported
   methods of an internal gRPC type; its tests fail if an upgrade removes them.

A read reserves its response as it builds it, and the buffer's return to its pool ends the reservation. The call's context cannot do
that, because it ends before the response is sent. gRPC frees no unsent buffer of a closed connection, so the next garbage collection
ends those reservations.

The KV service has one limiter, and the other unary services of clients share another. Peer calls have none. A caller's role is
checked at the headers, so a client cannot have a peer request buffered.

## Measurements

One group on a busy machine, with 128 concurrent calls of 16 MB each. Each peak RSS is from one run.

| | Before | After |
| --- | --- | --- |
| Writes | 5.5 GB | 1.2 GB |
| Reads whose responses are not received | 3.9 GB, 128 responses held | 1.9 GB, 9 held |
| The same, forwarded by a follower | 6.0 GB, 128 held | 0.8 GB, 9 held |
| `import` of 413 MB, alternating runs | 195, 168, 161 MB/s | 198, 137, 160 MB/s |

## Later changes

This design left three things unbounded: the value that a read held before its refusal, the receive buffers of `Multiplex` streams (56 GiB), and
the time for which one client could hold the response budget. [resource-budget.md](resource-budget.md) bounds them. `UnaryLimiter` is now
`CallLimiter`, and its limits derive from the node's memory.
