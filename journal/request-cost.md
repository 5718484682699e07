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

## Not changed

- **The check before a write** is 6 to 7% of a leader that serves only puts. Its Pebble reads, another 5 to 8%, fill the record cache, so the apply does not repeat them. No part of the rest is over 3%.
- **Sending the previous record's hash with a write** would save the followers that read, which is 9 to 18% of them in the mix. A replica with a wrong record would then keep a right digest.
- **Pebble's iterator** is now 37% of a scan.

## Hedged requests

They were to replace the client's probes and health checks, and were not built. A blocked path would cost every call one timeout unless the client remembers the path that won, a write without an ID cannot be hedged, and
a call now waits about as long for its [window](fair-shares.md) as for a stall. The probes would stay for all three. [client-paths.md](client-paths.md) has the earlier reasons against repeating late calls.
