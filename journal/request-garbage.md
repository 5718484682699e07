# A leader's garbage and CPU time

## The problem

In four shared moves a leader used 2.6 of four cores, allocated 108 MB/s and collected every 6 s. Each collection suspends bulk work, and delays requests for about 30 ms.
Copies of values, the emulated connections' included, were about 30% of those bytes: a read copied its value twice on the leader, and twice more on the client.

## Changes

Each figure is one run of `bench traffic --shape blobs --size 50MB --reads 10000 --writes 1500`, with the whole cluster on four cores.

- A multiplexed `Get` encodes its value into a pooled buffer, and the stream appends each result to its next message in wire format.
- The client's value refers to the received result.
- Raft messages are encoded into gRPC's buffer and decoded from it, and gRPC's buffers are pooled from 256 B instead of 1 KiB.
- The emulated connections pool their small segments. That corrects the benchmark, and is no gain of the product; `native` has no emulation.

| MB/s allocated | Before | After |
| --- | --- | --- |
| Leader, `native` | 80 | 54 |
| Follower, `native` | 21 | 17 |
| Leader, `reference` | 64 | 31 to 33 |
| Follower, `reference` | 17 | 12 to 13 |
| Generator, from the time to its first collection, `native` | 35 | 26 |

No byte on the wire changes, except that a value now precedes `found`.

### Shared moves

Four moves of 1.25 GB, alternately without and with all four changes. The host's steal time fell from run to run, so **these runs show less garbage, and no gain of the rate or the ratio.** A first pair exceeded its timeout of 120 s.

| Build | Steal time | MB/s (worst ratio) | Leaders' cores | Their MB/s allocated |
| --- | --- | --- | --- | --- |
| Before | 13% | 55 (9.6) | 3.2, 3.2 | 79, 75 |
| After | 23% | 53 (2.8) | 2.8, 2.8 | 44, 50 |
| Before | 9% | 66 (2.8) | 3.5, 3.4 | 94, 80 |
| After | 1% | 79 (2.27) | 3.5, 3.4 | 62, 61 |
| Before | 0% | 85 (2.02) | 3.5, 3.4 | 82, 77 |
| After | 0% | 91 (1.80) | 3.2, 3.0 | 52, 54 |

## Where the CPU time goes

These are percent of a leader with `reference` traffic alone, from `perf`. No function of the project has over 2% of its own.

| Part | Share |
| --- | --- |
| The Go scheduler and its monitor thread: waking, parking and polling | 25 |
| Handlers, of which Pebble's reads are 6 | 25 |
| Writes to sockets | 13 |
| gRPC and the streams' encoding, without system calls | 11 |
| The Raft loop | 8 |
| Applying writes, and appending to the log | 8 |
| Receiving through the emulated connections | 6 |

**Much of that time is the cost of idle cores.** The same 11,500 requests/s cost a leader 1.1 to 1.2 cores when the whole cluster shared four busy ones, and 1.7 when it had eight.
A leader's threads sleep about 19,000 times a second, and I infer that each resumes with cold caches. The scheduler's share fell to 9 to 12% during shared moves.
In moves of 60 MB/s, at 2.6 cores, a runnable goroutine of the request path waited 0.01 to 0.10 ms on average, and at most 0.7 ms at the p99. The moves above, at 3.0 to 3.5 cores, were not traced.

## What did not pay

Each variant ran three times for 8 s on a dedicated machine, with `--reads 10000 --writes 1500` of 200-byte records, and eight cores for each cluster. Figures are medians; the unchanged build ran six times, and varied by 0.04 cores.

| Variant | `reference`: leader's cores | Its write calls/s | Read, write p50 in ms | `fast`: cores | Read, write p50 in ms |
| --- | --- | --- | --- | --- | --- |
| Before the changes above | 1.75 | 9,400 | 4.09, 5.28 | 2.13 | 2.35, 2.40 |
| **With them** | 1.74 | 9,400 | 4.09, 5.27 | 2.11 | 2.30, 2.32 |
| Profile-guided optimization | 1.74 | 9,000 | 4.25, 5.44 | 2.13 | 2.35, 2.38 |
| a. Reads share a worker from 2 in a message, not 4 | 1.69 | 9,200 | 4.13, 5.31 | 2.11 | 2.29, 2.33 |
| b. Also, their results wait for the last of them | 1.66 | 9,000 | 4.01, 5.21 | 2.11 | 2.32, 2.37 |
| c. Batches of proposals are 0.75 ms apart while two are in the log | 1.64 | 8,400 | 4.25, 5.95 | 2.08 | 2.30, 2.62 |
| d. One prompt read round instead of three | 1.71 | 9,500 | 4.05, 5.21 | 2.06 | 2.59, 2.40 |
| One prompt round, and further ones 0.4 ms apart instead of 0.75 | 1.81 | 10,300 | 3.89, 5.31 | 2.09 | 2.30, 2.35 |
| b, c and d together | 1.59 | 7,900 | 4.19, 5.82 | 2.00 | 2.40, 2.48 |

Less garbage saved no measurable CPU time. a and b make reads wait for each other's disk reads, which this workload lacks. c and d buy at most 6% with latency. None was kept.

- **Huge pages** for `malloc` and the executable, and for the Go heap once a second, gave 1.16 to 1.21 cores against 1.10 to 1.20, in three runs each on four cores.
- **Page faults** are 7% of a leader in its first moves, while its heap first grows. They then fall from 8,000 a second to 500, so touching the heap in advance would help only after a start. Not built.
  Making the runtime clear each new span, so that no page faults for a read and again for a write, did not lower the count in two pairs of runs.
- **A Raft transport without gRPC** would save about 5% in shared moves, by the profile and the number of wake-ups. It would need its own keepalive, reconnection and version checks. Not built.
- **Shorter collections.** Marking takes 13 ms, and the sweep's first 10 ms delay requests too. Before the changes, one collection in 7 s held 12% of the slowest 1% of the waits for a read round.
  Each goroutine that allocates must mark at least 64 KiB, which no setting changes. Stacks are a fifth of the marking, and no other part stands out.
