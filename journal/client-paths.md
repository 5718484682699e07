# A client's path to the leader

## The problem

With one of a client's four connections black-holed, writes stopped for 20 s, until the keepalive closed it. With a leader that only its
peers could reach, they did not resume in 60 s. Both are now about 0.2 s: 219 and 228 ms, in one run each on a shared machine.

## Telling a stalled connection from a slow call

| Option | Verdict |
| --- | --- |
| Send a late call again on another connection | Rejected. Under overload every call is late, and each copy enters the log. |
| A shorter keepalive | Rejected. gRPC's minimum is 10 s, and it would close connections that are only congested. |
| A health check on each connection, once a call is 100 ms old | Chosen, as between nodes ([peer-paths.md](peer-paths.md)). |

A call leaves its connection when that one's check is unanswered and another's is answered. A large message delays the check behind it,
so on a slow link each new connection would seem to stall in turn. A call therefore keeps its connection for 1 s per MiB of its request,
and twice as long after each change.

## Relays

Nodes already forward the calls of other gRPC clients. The Go client now uses that, but only after a forwarded probe has succeeded.
Relaying as soon as the leader is silent would also be correct. But after a leader's death it would put the whole load on the followers, as
unary calls, during their election. A node's own client never relays, so no call is forwarded twice.

The first run still failed, because nodes dialed their forwarded calls past the fault injector, which took them for clients.

## The gap after a leader's silent death

A serial writer and a paused leader, 15 pauses each, at a load average of about 50. No request failed.

| `--election-timeout` | Minimum | Median | Maximum |
| --- | --- | --- | --- |
| 300 ms (the default) | 297 ms | 400 ms | 494 ms |
| 200 ms | 235 ms | 264 ms | 380 ms |
| 100 ms | 114 ms | 148 ms | 192 ms |

It was 814 to 824 ms at both 300 and 100 ms. [Write IDs](write-ids.md) removed the client's wait of 800 ms, and probes now start after 100 ms
instead of 250, and repeat every 10 ms instead of 25. The two changes were not measured separately. The election is now the limit.
