# The cost of saturated requests

## The problem

With [follower reads](follower-reads.md), every replica of a hot group is busy, so only cheaper requests raise its capacity.

## Method

A `graph` partition of 100 MB, each replica on one core, and 256 or 512 closed-loop callers on a fourth. A scan returns 100 edges. The mix is 40% scans, 30% gets, 20% puts and 10% batches.
The machine was shared, and the CPU time of one build varied by 30% between runs. Each step is therefore given as a part of one 3 s profile, before and after.

| Step | Before | After |
| --- | --- | --- |
| A multiplexed scan appends its records in wire format | Copying and encoding records: 28% of a leader that serves only scans | 13% |
| The client decodes a page into one array, and copies no key or value | 41 to 46 µs of the client for each scan | 24 to 28 µs |
| The reads of previous records run on pooled goroutines | Growing stacks: 5% of a follower in the mix | Not among the 300 costliest functions |

## Against the third release

Alternating runs of the same method, in requests a second. The machine's other load fell from each pair to the next.

| | The third release | With follower reads and these steps |
| --- | --- | --- |
| Mix | 14,200, 22,900, 26,900 | 29,900, 28,800, 41,000 |
| Puts | 20,900, 25,800, 36,000 | 21,800, 25,700, 28,100 |

On a quiet machine of 32 cores, `bench overload --profile reference --kind graph` found a capacity of 49,000 for the third release, and of 57,000 directly afterwards for this one.
Four other runs of this one found 75,000 to 112,000. The search stops after two short steps without a gain, so twice the mix is not shown.

## The leader's share of the reads

With 60 MB and 768 callers, the leader's core was 96 to 99% busy, and its followers' 68 to 88%. Reads were only 17% of the leader, and the rest was mostly writes: the check before them 14%, their apply 13%,
the Raft loop 10% and their handlers 10%. The memtable's skip list was 14% across all of these. A request allocated 3.3 KB there, of which no line had over 9%.

The followers' percentage now rises with the writes' work, from 75 to at most 90; it settled at 86. That should save the leader about 7%. Two alternating pairs could not show it: 39,300 and 35,800 requests
a second before, and 33,400 and 34,100 after, on a machine where one build gave 25,000 to 40,000. Huge pages for `malloc` showed no gain in two pairs either.

Three alternating runs against the third release gave 18,300, 14,500 and 14,200 for it, and 32,800, 25,800 and 22,100 for this one. That is 1.6 to 1.8 times, so **twice the mix is not met.**

## Batches of proposals

A saturated leader allocated 42 objects for each request, or about 130 for each write, and 1.7 append messages for each write. A handler that sends a proposal hands its processor to the Raft loop, so the loop ran
for nearly every write, however busy the node was.

| Option | Verdict |
| --- | --- |
| The loop yields before it takes the proposals | Rejected by reasoning: every read's round would wait for the run queue too. |
| Hold proposals during the leader's own sync | Rejected likewise: it delays a lone write. |
| **Small writes wait until they amount to an eighth of the proposals in the log** | Chosen. It needs no timer, holds nothing below 16 proposals, and costs at most about an eighth of a commit. |

With it came four smaller changes: the leader applies its own writes without decoding them, the log's cache and the Raft sender copy less, and followers may take 94% of the reads instead of 90 (they settled at 89).
These were not measured one by one.

| The leader | Before | After |
| --- | --- | --- |
| Objects and bytes for a request of the saturated mix, seven runs | 39 to 44, 3.1 to 3.4 KB | 23 to 25, 2.2 to 2.4 KB |
| The same at 7,000 reads and 1,000 writes a second, one run | 71, 4.5 KB | 63, 4.0 KB |
| The Raft loop, its appends and its transport, in percent of the core; one and two profiles | 17 | 9 and 10 |

**The throughput did not measurably follow.** The machine's speed varied twofold within minutes: the third release alone gave 16,300 to 40,600 requests a second. Three clusters therefore took turns on the same cores,
for ten slices of 1.6 s each:

| Seed | The third release | Before | After |
| --- | --- | --- | --- |
| 1 | 20,800 | 26,600 | 26,500 |
| 2 | 13,200 | 20,800 | 23,100 |
| 3 | 18,100 | 28,600 | 26,500 |

Seven rounds of whole runs gave 0.95 to 1.34 times the rate before, with a geometric mean of 1.12, and 1.14 to 2.58 times the third release's, with 1.67. I first took two lucky runs for 2.2 times. **Twice the mix is still not met.**

What remains of the leader's core is mostly Pebble's cache misses: the read before a write 14%, the apply 15 to 19%, and its tenth of the scans 11 to 13%, which cost twice as much as a follower's. The memtable's skip list
is 10% across these. A point read could skip it with a filter of its keys; that was not built, because a wrong filter gives a wrong answer.

## Not changed

- **The check before a write** is 6 to 7% of a leader that serves only puts. Its Pebble reads, another 5 to 8%, fill the record cache, so the apply does not repeat them. No part of the rest is over 3%.
- **Sending the previous record's hash with a write** would save the followers that read, which is 9 to 18% of them in the mix. A replica with a wrong record would then keep a right digest.
- **Pebble's iterator** is now 37% of a scan.

## Hedged requests

They were to replace the client's probes and health checks, and are still not built. A blocked path would cost every call one timeout unless the client remembers the path that won, a write without an ID cannot be hedged, and
a call now waits about as long for its [window](fair-shares.md) as for a stall. The probes would stay for all three. [client-paths.md](client-paths.md) has the earlier reasons against repeating late calls.
