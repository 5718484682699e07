# An independent check of the promises

## Problem

The fault tests were written with the system, so they can share its wrong assumptions. A second checker was written from the
README, `docs/` and the two public `.proto` files, by a model that had not written the system. It is not in this repository, and
imports only `api/bulkmoverpb`, `client` and `bulkload`.

The [latest round](#the-round-with-backups-upgrades-and-rebuilds) passed on `2f8eaf2`. Its earlier runs found one wrong answer, which is fixed, and no lost write. It also explains findings 19 and 20.
The [round with merges, spares and the balancer](#the-round-with-merges-spares-and-the-balancer), up to `3492abb`, found no wrong answer, and one write that exceeded the 2 s bound by 14 ms on an overloaded machine.
The [round with follower reads and ranges](#the-round-with-follower-reads-and-ranges), up to `7c577d5`, found no violation, and did not measure latency.
The [round after the library was separated](#the-round-after-the-library-was-separated), up to `0015b67`, found no wrong answer, but missed the limit on
the p99 in five of six moves. The [round before that](#the-round-after-the-first-release), up to `94d3269`, found no wrong answer, and one promise that the code no longer
matched. Its [repeat](#the-repeat-after-the-last-fixes), up to `fb33f3d`, found no violation. The sections before them describe
the rounds for the first release.

**The last of those, on `61b3dcd`, found no violation.** It repeated most of a full round on `045a6f8`, which differs only in the choice of a change batch's exporter and snapshot.
Findings 10 and 11 did not recur. Two new findings were fixed before `61b3dcd`:

- A rolling upgrade during a move **lost acknowledged writes on one replica, which then served wrong answers** (finding 12). No other run has found a wrong answer.
  Its cause is fixed, but a replica still does not check its own digest when it activates.
- A move off an overloaded source had a write gap of 2.19 s (finding 13).

## Method

Three partitions of 20 to 250 MB move between groups while clients use all seven unary calls. They send them through forwarding nodes, directly, and
(single-key calls) through the Go client. Probes write a new key at every data node, and read the latest acknowledged one. Every write and
every successful read is recorded. The checker requires that:

- each value's bytes are ones that a client sent, and each key's history is linearizable (Porcupine), without the refused writes;
- scans are ordered and omit no key, and `MultiGet` sees all of a batch or none;
- versions are unique and never decrease, and the last one is between the counts of acknowledged and possibly applied writes;
- a digest computed from a final scan equals each replica's rescan, and no other store or staged file is left (one machine only);
- every move ends within 240 s, aborts only if cancelled, keeps its outcome, and leaves the expected owner;
- with at most one node killed or paused, no partition goes 2 s without an acknowledged probe (on one machine, and in every run with overwrites).
  A probe's deadline is 1.5 s, or 5 s through the Go client.

On one machine, 12 nodes each had a network namespace and a tmpfs. A fault fired during the copy, or on the first `REASON_CUTOVER`.

| Kind | Faults |
| --- | --- |
| Process | Kill, pause or terminate one node, also until the move ends; both leaders; a whole group; the control group; all nodes |
| Disk | Empty or old, on one node or each in turn; full, on one node or all three; damaged tables; deleted staged files |
| Network | One node, one direction, one link, a whole group; random combinations with kills and pauses |
| Operator | Cancel, also during a kill; pause; reverse; leader transfer; a repeated request ID |
| Under 30 MB/s of overwrites | At 15, 45 and 75% of the copy: either leader killed, both groups killed, a paused or isolated mover, a deleted incoming store. An empty disk; a reverse move; a change of binary; a leader's link limited |
| Six 2-core machines with TLS | Power loss of one machine or a whole group, pauses, partitions, one-way partitions, clock steps of 26 h both ways, 5% loss, 40 IOPS |

## Runs

"Small" is chunks of 1 or 2 MiB and a log retention of 1 to 16 MiB, so that windows fill and repairs occur.

| Commit | Machines, settings | Faults | Completed moves | Acknowledged writes | Reads | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `b1a9c59` | One, small, two runs | 196 | 291 | 1,352,179 | 1,125,464 | Clean |
| `b1a9c59` | Six, small | 43 | 127 | 350,505 | 289,033 | Clean |
| `d29c6d2` | Six, default | 16 | 25 | 227,911 | 188,536 | Finding 3 |
| `d29c6d2` | One, small, two runs | 34 | 44 | 528,776 | 432,764 | Findings 1 and 2 |
| `e724986` | One, small, faults of 25 s or more | 18 | 23 | 514,797 | 440,671 | Clean |
| `3f4791c` | One, small | 78 | 117 | 575,784 | 477,277 | Clean |
| `331b3cd` | One, small | 131 | 191 | 1,078,914 | 910,377 | Clean |
| `331b3cd` | One, default | 48 | 74 | 590,055 | 500,598 | Clean |
| `331b3cd` | Six, small | 35 | 112 | 276,644 | 227,632 | Clean |
| `5a5c792` | One | 21 | 35 | 222,205 | 188,124 | Clean |
| `8deeaee` | One, small | 108 | 161 | 559,552 | 477,380 | Clean |
| `8deeaee` | One, default | 24 | 35 | 286,246 | 242,779 | Clean |
| `8deeaee` | Six, small | 35 | 160 | 286,892 | 240,631 | Clean |
| `8deeaee` | Six, default, overwrites | 2 | 1 of 2 | 1,484,174 | 575,317 | Finding 5 |
| `9ce3852` | One, small | 119 | 167 | 1,060,904 | 893,804 | Clean |
| `9ce3852` | One, default | 65 | 93 | 1,122,024 | 942,102 | Clean |
| `9ce3852` | One, default, overwrites | 6 | 7 | 1,552,290 | 855,067 | Clean |
| `9ce3852` | One, default, overwrites, a lagging leader | 7 | 6 of 7 | 3,305,690 | 1,780,958 | Finding 9 |
| `9ce3852` | Six, default, overwrites | 2 | 3 | 1,609,487 | 709,850 | Finding 7 |
| `9ce3852` | One, default, overload, two runs | 2 | 0 | 389,610 | 266,953 | Finding 7 |
| `177d113` | One, small | 81 | 112 | 753,523 | 632,990 | Clean |
| `177d113` | One, default | 56 | 82 | 774,374 | 650,904 | Clean |
| `177d113` | One, default, overwrites, a lagging leader | 7 | 7 | 2,272,051 | 1,185,276 | Clean |
| `177d113` | One, default, overwrites, a replica at 25 MB/s | 1 | 1 | 205,591 | 98,765 | Clean |
| `177d113` | One, default, overload, two runs | 2 | 0 | 460,703 | 243,734 | Finding 11 |
| `177d113` | Six, small | 30 | 100 | 165,252 | 133,935 | Clean |
| `177d113` | Six, default, overwrites | 2 | 3 | 1,223,822 | 508,386 | Finding 10 |
| `0a8c06b` | One, small, overwrites, faults in the copy | 19 | 7 | 1,954,311 | 870,030 | Clean; one move took 232 s |
| `0a8c06b` | One, default, overwrites, a source follower under repair | 10 | 2 | 1,824,292 | 789,131 | Finding 10 |
| `177d113` to `0a8c06b` | One, small, overwrites, a rolling upgrade | 5 | 1 | 610,436 | 559,469 | Finding 12 |
| `045a6f8` | One, small | 125 | 195 | 1,162,452 | 984,338 | Clean |
| `045a6f8` | One, default | 68 | 107 | 1,056,558 | 886,410 | Clean |
| `177d113` to `045a6f8` | One, small, overwrites, an upgrade, then faults in the copy | 20 | 8 | 1,173,323 | 587,503 | Clean |
| `045a6f8` | One, default, overwrites | 6 | 7 | 1,202,968 | 644,278 | Clean |
| `045a6f8` | One, default, overwrites, a source follower under repair | 10 | 2 | 648,904 | 324,493 | Clean |
| `045a6f8` | One, default, overwrites, a lagging leader, two runs | 8 | 8 | 1,703,384 | 882,684 | Clean |
| `045a6f8` | One, default, overload, two runs | 2 | 0 | 502,263 | 274,074 | Clean |
| `045a6f8` | One, default, moves under overload | 3 | 3 | 528,836 | 307,483 | Clean |
| `045a6f8` | The same with a pause at the freeze, three runs | 12 | 12 | 2,149,054 | 1,218,043 | Finding 13 |
| **`61b3dcd`** | One, small | 128 | 199 | 1,053,003 | 885,451 | Clean |
| **`61b3dcd`** | One, default | 71 | 112 | 1,041,028 | 873,555 | Clean |
| `177d113` to **`61b3dcd`** | One, small, overwrites, an upgrade, then faults in the copy | 20 | 8 | 1,134,106 | 521,363 | Clean |
| **`61b3dcd`** | One, default, overwrites, a source follower under repair | 10 | 2 | 705,414 | 339,386 | Clean |
| **`61b3dcd`** | One, default, overwrites, a lagging leader | 7 | 7 | 1,314,950 | 683,365 | Clean |
| **`61b3dcd`** | One, default, overload | 1 | 0 | 233,922 | 128,170 | Clean |
| **`61b3dcd`** | One, default, moves under overload, 12 with a pause at the freeze, three runs | 14 | 14 | 2,285,925 | 1,263,017 | Clean |
| **`61b3dcd`** | Six, default, overwrites | 2 | 3 | 454,630 | 206,313 | Clean |

The 35 faults on six machines on `8deeaee` were 24 power losses and 11 pauses. For `9ce3852` each tmpfs grew from 4 to 16 GiB, so that compactions could be deferred.

The 30 faults on six machines on `177d113` were 12 power losses of one machine, 10 of all six, and 8 pauses. Its two full rounds on one machine ran
for 420 and 450 s, against about 600 s before, and each had every kind of fault. That machine had 22 to 26% steal time in one sample of 6 s.

The full rounds on `045a6f8` and `61b3dcd` ran for 600 s each, and each had every kind of fault. One further upgrade run on `0a8c06b` was stopped without a result:
its fixed bulk rate equalled its write rate, so it could not converge.

On `177d113` and `045a6f8`, `go test ./internal/testing/simulation -run RandomFaults -seeds 1500` passed. So did `bulkmover fault-test --moves 40` with a new seed (8270906, then 8271105), and with
seed 8270807, which had failed on `9ce3852` (finding 8). A seed does not fix the timing, so that pass alone does not prove the fix.
On `61b3dcd`, the simulation and seed 8270807 passed again. The simulation does not model the omission of rewritten keys, so only the runs with processes cover it.

### The checker can fail

| Bug added to a copy of the source | Report |
| --- | --- |
| A frozen partition accepts writes | 31 violations |
| Unary reads skip ReadIndex | 6 violations. A first run of 25 s missed it, because its four faults all hit followers. |
| The client calls an unknown outcome retryable | 17 violations. Two first runs missed it, because they linked the unmodified client. |
| Change batches omit deletions | All 5 moves aborted with a digest mismatch, and no answer was wrong |

## The eight promises

The figures are from `045a6f8` unless a row says otherwise.

| Promise | Result | Evidence | Not checked |
| --- | --- | --- | --- |
| 1. Atomic moves | Held | No read or scan saw a partial partition, and every final digest matched. The 10 aborted moves on one machine left no file. The omitted deletions above (`b1a9c59`) show that the digest stops a bad copy. | That the two digests have separate origins, which a client cannot see |
| 2. Durable | Held | Directly after `completed`, the whole source and the destination's leader were killed, and a full scan was right (six times). On `177d113`, 100 completed moves kept their outcome and data in a run with 22 power losses. | Torn sectors; power loss since `177d113` |
| 3. No lost writes | Held on `61b3dcd`; **findings 12 and 13 broke it before** | On `61b3dcd`, no acknowledged write was lost and no refused one applied. The longest gap with one node killed or paused was 876 ms on one machine, and 538 ms in the overwrite run on six. In 14 moves under overload it was 1,175 ms. | Distant sites, other election timeouts, clock steps, the 2 s bound with power losses, overload by large batches |
| 4. Foreground p99 within 2x | Held on `177d113`; **not repeated** | The destination's ratios were 1.65, 1.09 and 1.14 (below). | Later commits, quiet machines, several moves at once, fewer cores, a jump in traffic, overwrites. [scale.md](scale.md) has runs that **miss** it. |
| 5. Resumable | Held | A 1,200 MB move had four leader kills. Each replica received 1,290 to 1,350 MB (1,277 to 1,329 MB on `61b3dcd`), and reported progress never fell. Moves completed after a kill of all nodes. No move on either commit exceeded 240 s. | A pause that outlasts the change index |
| 6. No amplification | Held without writes | For an idle 500 MB move, each destination process wrote 509 MB to disk (`/proc/PID/io`), and its log stayed under 0.01 MB. | Amplification under ordinary writes (finding 5 has that of overwrites); the count of 8 chunks, which the API does not show |
| 7. No lost work in flight | Held | After those four kills, the export equalled the input and all replicas agreed. They cost 150 MB in all, under one window. Deleted staged files did not fail a move. | That exactly 8 chunks were in flight |
| 8. Lagging followers | Held | A follower that held 1,200 MB and missed 600 MB received 609 MB, with a kill halfway. The group's peaks were 276 MB of log, 603 MB of staging and 1.38 GB of RSS. 27 repairs ended in the two runs with faults in the copy, and no node logged a digest mismatch. | 500 GB. One size does not show that the peaks are bounded. |

### Foreground latency

Six 8-core virtual machines had default settings, TLS, and disks capped at 250 MiB/s. A 4 GB partition of 1 KiB values moved back and forth.
It and one other partition per group each got 5,000 reads/s and 750 writes/s, open-loop with Poisson arrivals and skewed keys, timed from the
scheduled send. The baseline is the 30 s before each move. Every read was checked, and no request failed.

| Commit | Client | MB/s | Destination read p99, ms | Destination write p99, ms | Destination ratio | Source ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `ef305bc` | Go | 106 | 10.6 to 14.8 | 11.0 to 14.7 | 1.39 | 0.13 |
| `ef305bc` | Go | 52 | 7.7 to 9.6 | 7.3 to 9.3 | 1.27 | 1.11 |
| `ef305bc` | Unary gRPC | 124 | 13.0 to 14.4 | 11.8 to 12.4 | 1.11 | 1.23 |
| `ef305bc` | Unary gRPC | 79 | 9.3 to 16.2 | 8.4 to 14.1 | 1.74 | 1.11 |
| `8deeaee` | Go | 56 | 9.8 to 12.2 | 10.5 to 13.5 | 1.28 | 1.11 |
| `8deeaee` | Go | 114 | 17.8 to 11.7 | 17.8 to 11.8 | 0.66 | 1.05 |
| `8deeaee` | Go | 107 | 9.9 to 12.1 | 10.1 to 12.2 | 1.22 | **2.20** |
| `177d113` | Go | 61 | 12.9 to 21.3 | 13.0 to 20.8 | 1.65 | 1.29 |
| `177d113` | Go | 64 | 15.0 to 16.3 | 15.2 to 16.6 | 1.09 | 0.63 |
| `177d113` | Go | 99 | 14.4 to 16.4 | 14.2 to 15.9 | 1.14 | 1.16 |

The machines are noisy: the three ratios under 1 come from slow periods in their baselines. Five of the ten moves ran under 80 MB/s.
Steal time on `177d113`, in the baseline and then in the move:

| Move | Destination's leader | Source's leader | Worst follower |
| --- | --- | --- | --- |
| 1 | 7%, 20% | 9%, 13% | 39%, 34% |
| 2 | 9%, 7% | 24%, 9% | 25%, 46% |
| 3 | 12%, 12% | 7%, 4% | 45%, 40% |

## Other claims

Each full round, including those on `045a6f8` and `61b3dcd`, ran about 200 commands as the docs give them, or with bad input. The stream limits
were checked only on earlier commits.

| Page | Held | Not checked |
| --- | --- | --- |
| README | `demo`, the first steps, the size limits | Its speeds, which are those of docs/performance.md |
| cli | Exit codes; `import` with CRLF, a byte order mark, blank lines, duplicates and invalid lines; a 16 MiB value through export and import; names such as `../../x`, with control characters, or of 255 bytes; a full output device | Shell completion, each JSON field |
| client | Error classes; forwarding; keys, values and batches at and over their limits; a dropped and recreated partition; the digest's formula; the limits on streams | Throughput, the limits on unary calls, reflection |
| moves | Dry run, manual cutover, pause, cancel, reverse, request IDs; refusal without space; a pause for disk space that ends by itself | Queue limits, the bytes of a reverse move |
| rebalancing | `top`, `group drain`, and `plan` and `apply` of an empty plan | The choice of moves |
| deployment, membership, rolling-restart | `cluster init`, invalid topologies and settings, another node's data directory; replacing and removing nodes; adding and removing a group; restarts with SIGTERM | Release archives, ssh, systemd, groups of five, the refusal of another protocol version |
| lost-quorum | Two empty disks form no majority; `node export` and the rebuild restore equal digests, with moves open both ways. Without the control group, traffic continues, a move completes, and a new client works. | Recovery in mid-cutover |
| security | The client, monitor and admin roles on gRPC and HTTP; renewal without a restart | Expiry, replacing the CA, the peer services' role |
| monitoring | `/readyz`, and every metric's name but that of hot partitions | Values, alerts, the dashboard, the page's content |
| performance, benchmarking, architecture | | Move rates, p99 ratios, request and import rates, memory, scale, internals |

| Claim | Evidence on `045a6f8` |
| --- | --- |
| Change batches omit only writes that a chunk or a later batch contains | No digest differed and no write was lost. The runs with faults in the copy also wrote and deleted unique keys in every range, so that no overwrite could hide a loss. |
| Data and moves carry over from peer protocol 1 | All nodes were killed on `177d113` at 15% of a copy, and started on `045a6f8`. That move, its reverse and six more completed. So did those of one run with `61b3dcd`. |
| An overloaded group refuses the excess as retryable, and keeps a share for other partitions and sizes | Held without a move (finding 11). No overwrite had an unknown outcome, and no refused one applied. |
| The Go client's excess waits in the client | The leader received 17 and 21 MB/s, which is what it acknowledged. |
| A lagging or slow destination replica blocks no cutover | The eight cases of the next table completed 5 to 25 s after their release. With cut links, the leader caught up instead of being replaced. |
| Not measured | The write limit's sizes and timeouts, `WithoutRetries` under overload, the doubled rate of a missed batch, a repair near the end of its peers' change index |

| Claim | Evidence on `177d113` |
| --- | --- |
| A lagging destination leader is replaced | Held under 30 MB/s of overwrites. The leader could not reach the source's followers, had damaged tables, was under repair, had just restarted, or kept losing its staged files. It was replaced each time, and the moves completed 5 to 32 s after their release. A leader with cut links from the start caught up instead. |
| A replica that is slower than the writes is left behind | With its inbound link at 15 and 25 MB/s, the moves completed 19 and 24 s after their release. |
| A catch-up may use 1.5 times the write rate | Checked only on `9ce3852`: a repair received 45 MB/s under 30 MB/s of writes, while its node's pacing rate was 14 MB/s (one sample of 4 s). |
| Deferred compactions take up to 12 GB with a 2 GB partition | Each node's disk use peaked at 9.2 to 11.4 GiB (12.2 GB). A move is admitted with 1.1 times the partition's size. |

| Claim | Evidence on `8deeaee` |
| --- | --- |
| 1,024 `Multiplex` streams | Each of nine nodes accepted exactly 1,024 and refused the next with `REASON_OVERLOADED`. The Go client then made unary calls, also through eight moves, and took a stream once one closed. Cancelled streams and closed connections freed all 1,024. |
| Unreceived results are bounded | 1,023 streams requested 12 GB and received nothing. 919 MB was held, and each other call got one refusal. Another client was served meanwhile. The node's RSS rose from 0.3 to 2.1 GB, which docs/deployment.md now lists. |
| `lag_writes` | Exact in a pause (1, 777 and 8,000 writes), and within 9 writes during a catch-up of 8,000. Not checked after a leader change. |
| `cutover_ms` | Within 3.2 ms of the gap that the client saw in 20 cutovers. Twelve had a leader killed or the leaders' link cut, but only one of those faults came early enough to delay the cutover (435 ms, seen as 438). |

## Changes to existing tests

Between `37349a6` and `61b3dcd`, one change weakened a check, and a later one restored it.

- **The replacement of `TestWriteLimitExpiresAfterAStall` did not fix the ceiling of 128 MiB.** With `maxLimitBytes` at 64 GiB, the tests of `writelimit`, `replica` and `client` passed.
  `TestBytesInProgressAreBoundedAtAnyThroughput` (`7c724f1`) fails for that, and for a larger `maxPendingBytes`.
- `TestRepairFinishesOnlyAtItsNewestSnapshot` removes the bounds from its request, so that its scenario still occurs. It still fails if `canFinish` omits `IsComparable`.
- `TestOverloadedGroupRefusesWritesInsteadOfDelayingThem` moved, and now also bounds the delay at the onset. The random simulation requires one more event.
- `TestFinalBatchAvoidsASparedExporterOnlyForAFastAlternative` gained a case and kept its own.
- The other changes follow names, signatures and the protocol version.

Between `70fddac` and `8deeaee`, no change weakened a check. Nor did any between `9ce3852` and `177d113`: they add five tests, and one report field to the
simulation, computed as in the product. Between `8dd7360` and `9ce3852`, one did.

- **The replacements of `TestCatchUpHasMinimumRateOnlyWhenPacingIsTooSlow` are less strict.** It fixed the factor of 1.5 from both sides. They require only a
  rate above 0: with `minCatchUpFactor` set to 0.01, the tests of `transfer`, `mover`, `pacing` and `simulation` passed.
  On `177d113`, `TestCatchUpRequestsHalfMoreThanTheWriteRate` fails for factors of 0.01, 1.4 and 3.
- `TestEachCatchUpGetsItsMinimumRateDuringAProbe` is stricter than `TestProbeHoldsMovesButNotCatchUp`: it measures admitted bytes, for each job and at the limit.
- Partition tests turn deferral off, which keeps their compactions during transfers. The model and power loss tests therefore do not run the product's default.
- The other changes move or add tests, or follow changed names, with the same limits.

## Findings

1. **One damaged table on a leader stopped its partition's writes.** It showed as a gap of 6.2 s. On a checksum mismatch, Pebble
   recomputes the block's checksum up to 327,680 times to look for a flipped bit, and the apply waited for that read. With 16 MB values,
   no write succeeded in the 48 s observed. Since `9810c7e` a leader hands over whenever a store stops applying. The same case now
   costs 6 to 7 s and one unknown outcome. The damaged node still does the search before it repairs.
2. **One cut link between the two leaders stalled a move** for all 240 s observed, and `limited_by` blamed latency. Both groups
   were healthy, so neither held an election. Three options were considered, and only the last was built (`3f4791c`):
   - Relay commands through a follower. That is not enough, since the cutover also needs the leader's own report.
   - Change the source's leader. That repeats without progress if no source node reaches the destination's leader.
   - Ask a destination follower to lead after 5 s. Twelve of twelve moves then completed, each within 10 s.
     Two movers with no reachable node in common then changed the leader 118 times in 10 simulated minutes, so the wait now doubles after each change.
3. A reverse move that was accepted about 0.1 s before the kept copy expired aborted, with the partition intact. That is correct but was
   undocumented. docs/moves.md now says so, and the checker accepts that one reason from 1 s before the expiry.
4. `rebalance apply` rejected a byte order mark, `80Mb/s` was read as 80 MB/s, and four errors were misleading or late (`52c45e8`).
5. **A move under 30 MB/s of 16 KiB overwrites converged slowly or not at all.** On `9ce3852` all three moves on six machines met the 240 s, one narrowly; on `177d113` one did not; on `61b3dcd` each took at most 41 s. Every answer in these runs was right.

   | Commit | Machines | Partition | Killed in the catch-up | Result |
   | --- | --- | --- | --- | --- |
   | `ef305bc` | Six of 8 cores, 250 MiB/s | 2 GB | None | 221 s |
   | `8deeaee` | The same | 2 GB | The source's leader | 247 s, of which 200 s were the catch-up |
   | `8deeaee` | The same | 2 GB | The destination's leader | **Not complete** after 240 s of catch-up; the lag fell from 71,612 to 18,030 writes |
   | `ef305bc` | One of 8 cores, saturated | 400 MB | None | 201 s |
   | `ef305bc` | The same | 400 MB | The source's leader | **Not complete** after 240 s of catch-up; the lag stayed between 73,000 and 113,000 |
   | `9ce3852` | Six of 8 cores, 250 MiB/s | 2 GB | The source's leader | 125 s |
   | `9ce3852` | The same | 2 GB | The destination's leader | 182 s. The restarted node repaired its store three times in a row. |
   | `9ce3852` | The same | 2 GB | None | 222 s, but only 26 MB/s of writes were acknowledged (finding 7) |
   | `9ce3852` | One of 14 cores | 400 MB | None; then six kills, each after a pause of 10 s | 4.5 s; 27 to 61 s |
   | `177d113` | Six of 8 cores, 250 MiB/s | 2 GB | The source's leader | **240.4 s** (finding 10) |
   | `177d113` | The same | 2 GB | The destination's leader | 107 s |
   | `177d113` | The same | 2 GB | None | 36 s |
   | `045a6f8` | One of 11 cores | 400 MB | None; then six kills, each after a pause of 10 s | 9 s; 28 to 49 s |
   | `61b3dcd` | Six of 8 cores, 250 MiB/s | 2 GB | The source's leader | 41 s |
   | `61b3dcd` | The same | 2 GB | The destination's leader | 37 s |
   | `61b3dcd` | The same | 2 GB | None | 37 s |

   Each move started 12 s after the previous one's end. The next two paragraphs concern the two older commits.

   In a sample of the first run, all six disks were at their cap, which is about 8 disk bytes per written byte. On six machines the catch-up ran at 1.1 to 1.15 times the write
   rate. docs/guarantees.md promised 1.5 times, and now says only that pacing allows it. `limited_by` nearly always named latency, not the writes.

   About 80 s after its writes had stopped, the third move had a lag of 0 but still waited for the restarted node (`node 6: catching up`).
   The machines were released right after that sample, so the move's end was not seen.
   Two runs on one machine, at 20 MB/s with that node down for 15 and 55 s, reached the same state once their writes stopped. They completed about 4 and 18 s later,
   the second as the node's repair ended. So it was probably the documented wait for a replica that is catching up.
6. `lag_writes` was 0 with 7,488 records missing, if the partition had not been written for 5 s. `2bc8577` fixed that.
7. **With no fault, a move under overwrites left both partitions of its source without an acknowledged probe for 40 s,** and for 24 s with the Go client's
   deadline of 5 s. `e9309f9` fixed it in part, and `f5a9c0a` the rest (finding 11). There was no election or warning. The leader counted 33,345 puts with an unknown outcome and 13,352 refused as overloaded, and about
   28,000 writes with an unknown outcome had applied. The checker did not record when the gap began; the client machine's CPU use suggests the 30 s before the cutover.
   The leader then had 6 to 19% steal time, and its disk had been at its cap for over a minute shortly before. The probable cause is a standing queue: the proposal budget
   of 128 MiB holds over 4 s of these writes, so a leader that is slightly too slow applies them after their deadlines.
8. **`fault-test` could not write for 120 s while it loaded its data.** Fixed in `76f874b`. With a log retention of 256 KiB, the leader's log was over its cap at 1,084,360 bytes,
   and had never been truncated. Both followers had truncated, and held 83,187 bytes. By reading `captureIfDue`, each follower sees the other's truncation, so its
   `peerLogBytes` is 0, and it waits 2 minutes for the checkpoint that the leader needs. That code is older than this round.
9. **One slow destination replica blocked a cutover for over 240 s.** Fixed in `5734920`. Its inbound link was limited to 15 MB/s under 30 MB/s of overwrites. It lost the leadership,
   as intended, and started a repair that could not converge. The other two were current. By reading `hasStalled`, a replica under repair reports no coverage, so each
   change of its size counts as progress. The limit was removed after 262 s, and the move still waited 218 s later, when the checker stopped writing. It completed 11 s after that.
10. **A move under overwrites, with the source's leader killed, took 240.4 s** on `177d113`. The copy took 99 s and left a lag of 150,000 writes, against 32 s and 30,000 on `9ce3852`.
    With no fault, one source follower had fallen behind during the initial load, and its repair took 208 s. It therefore had no usable copy for the move's first 149 s, which probably
    slowed the move. The data nodes had 1 to 13% steal time. All 30 MB/s were acknowledged in each of the three moves. With one run per commit, this does not show a regression.

    A run on one machine recreated it with 1 GB on 11 cores. A source follower's stores were deleted, a destination follower paused three times for 3 s, and the source's leader killed.
    On `0a8c06b` a third cluster shared those cores for most of the run, so the two commits are not strictly comparable. `4623398`, between them, omits rewritten keys from a backlog.

    | Commit | Copy, s | Lag after it, writes | Catch-up, s | Total, s |
    | --- | --- | --- | --- | --- |
    | `0a8c06b` | 102 | 153,000 | 171 | **273** |
    | `0a8c06b` | 90 | 116,000 | 230 | **320** |
    | `045a6f8` | 18 | 16,000 | 14 | 32 |
    | `045a6f8` | 91 | 54,000 | 26 | 116 |

    On `61b3dcd` that run's moves took 85 and 93 s. On six machines they took 41, 37 and 37 s, with copies of 24 to 26 s and 1 to 18% steal time.
    No source follower fell behind in that run, so it was easier than the original. Pacing still sets the copy's time, and nothing bounds that by 240 s.
11. **A Go client that overloads a group had write gaps of up to 13.8 s.** Fixed in `f5a9c0a`. To test finding 7 directly, the leader's outbound link was limited for 60 s under
    30 MB/s of overwrites, with no move. One Go client sent the overwrites, and one probe at a time to each partition. The first four runs failed the 2 s check. No refused write applied.
    The rates and shares are those of the last 40 s.

    | Commit | Link, Mbit/s | Acknowledged, MB/s | Overwrites with an unknown outcome | Gap of unary probes | Gap in that Go client | Gap in a separate Go client |
    | --- | --- | --- | --- | --- | --- | --- |
    | `9ce3852` | 340 | 0 | 57% | 57 s | 53 s | Not measured |
    | `9ce3852` | 410 | 0 | 73% | 56 s | 48 s | 35 s |
    | `177d113` | 340 | 15 | 6% | 0.63 s | **13.8 s** | Not measured |
    | `177d113` | 410 | 19 | 6% | 0.39 s | **12.7 s** | **2.3 s** in the first 10 s, then 0.81 s |
    | `045a6f8` | 340 | 17 | 0 | 0.46 s | 0.62 s | 0.51 s |
    | `045a6f8` | 410 | 21 | 0 | 0.27 s | 0.58 s | 0.52 s |

    On `177d113` the probes competed with their client's retries, and the leader received 76 MB/s. The probes are small. One of the overwrites' own size, partition and client
    is part of the excess, and has no bound ([overload.md](overload.md)).
12. **A rolling upgrade from `177d113` to `0a8c06b` during a move gave wrong answers.** Fixed in `6cd26c6`. `0efb10e` made a change batch's acceptance depend on bounds that only the new binary records,
    and changed no version. The destination replica that was upgraded during the copy rejected a committed batch, and diverged at the same log index with no warning.
    The move took 456 s. Once that replica led, acknowledged writes were missing and versions repeated. No run with one version diverged.

    The peer protocol is now version 2, so that upgrade needs a stop of all nodes, and older chunks add no bound on replay. **A replica still does not compare its own digest when it activates.**
    One outside the cutover's majority that diverged for another reason could be served. `partition verify` detected this one.
13. **A move off an overloaded source had a write gap of 2.19 s** on `045a6f8`. Fixed in `61b3dcd`. The load and the link were those of finding 11, and one source follower paused for 3 s at the first freeze.
    The group's other partition had the same gap, so the cause was the leader's link and not the freeze. The leader is now spared from exports in every catch-up.

    | Commit | Link, Mbit/s | Longest gap of each move, s | Time of a move, s |
    | --- | --- | --- | --- |
    | `045a6f8` | 340 | 1.20, 1.97, **2.19**, 1.38, 0.93, 1.07 | 33 to 81 |
    | `045a6f8` | 410 | 0.75, 0.69, 1.05, 1.12 | 18 to 41 |
    | `61b3dcd` | 340 | 0.87, 1.03, 0.85, 1.18, 1.13, 0.89 | 14 to 49 |
    | `61b3dcd` | 410 | 0.72, 0.73, 0.68, 0.83 | 15 to 31 |

    With no pause, or with either leader paused, the gap was at most 1.42 s on `045a6f8` and 1.16 s on `61b3dcd`. The earlier commit failed one of six moves, so six passes do not prove the fix.

`cutover_ms` ended when the mover delivered the decision. With the leaders' link cut, it was 6,051 ms for a gap of 71 ms,
which would fire `BulkmoverCutoverSlow`. It now ends when any destination replica reports the activation.

Two reports on `ef305bc` were the checker's own errors, and it was corrected: it counted an earlier run's moves as unexpected, and its short deadline expired during one replica's rescan.

## The round after the first release

Since `4000748`, followers forward files, writes have IDs, values are cached, and pacing, repair and leadership have changed.
A new checker was written for that, by a model that wrote none of the product, so its verdicts are model-labelled. It is not
in this repository. It controls processes with `localcluster` and `faultinject`, and uses none of the product's checkers.

### Method

Two partitions move without a break between two or three groups. Some moves are reversed, and a tenth get a cancellation.
The nodes shared 10 cores and one disk with other work; the machine's load average was 60 to 110 on 32 cores when sampled.

Clients send all seven data calls through the Go client. They also send writes through forwarding nodes, and reads directly to every
data node, including paused ones and former owners. 600 keys are read often and written seldom, so that a stale cache would show.
Some writes carry their own ID, start with a deadline of 0.5 to 8.5 ms, and are sent to random nodes until one answers.
Each of those is sent once more up to 15 s later.

| Promise | Check |
| --- | --- |
| Linearizable calls, atomic batches and moves | Acknowledged versions order a partition's writes. Each read, scan and swap must match one version that agrees with real time, across all keys. |
| No lost write, and no refused write applies | The same, including a final scan with each replica as the leader |
| A write with an ID applies at most once | Every repeat returns the first result. The final version equals the number of applied writes. |
| Writes resume within 2 s | The time between acknowledged writes of any client, except with several failed nodes, damage or a power cut |
| Moves end and resume | Each ends within 240 s, aborts only if cancelled, and leaves the expected owner. Its reported progress falls by at most 8 chunks. |
| Replicas are equal | A digest computed from the final scan equals each replica's rescan. |

| Time of a fault | Faults |
| --- | --- |
| While a file is staged | Kill or pause a forwarding follower, a source follower, the destination's leader, or the mover while a paused replica is 8 or 16 chunks behind. Kill both destination followers, or all nodes. Empty a follower's disk. Cut the link between the followers. |
| Within 8 ms of a `REASON_CUTOVER` | Kill or pause either leader or both. Isolate the source's leader. Kill either group. Cut a group's power. |
| Any | Pause, terminate or isolate a leader, block its inbound bytes, or stall its disk. Hand over four times. Pause a leader for 10 s and then let it lead again. Damage tables. Kill the control group. |

In 10 faults, the follower had sent over 2 MB in the preceding 260 ms and was staging a file, which was taken to mean that it was
forwarding. Whether a source follower was exporting at that moment was not checked.

### Runs

The log retention was 4 MiB except in the run on `0eca114`, which had the default sizes. The second partition had 10 MB.

| Commit | Partition, chunk | Emphasis | Faults | Completed moves | Acknowledged writes | Reads | Longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `036ddf8` | 300 MB, 8 MiB | A first trial | 14 | 36 | 29,762 | 76,659 | 649 ms |
| `90a79ae` | 300 MB, 8 MiB | No power cuts | 45 | 147 | 113,845 | 268,366 | 845 ms |
| `7b74986` | 30 MB, 2 MiB | Every fault, many writes | 37 | 124 | 429,391 | 113,832 | 1,165 ms |
| `0eca114` | 500 MB, 32 MiB | The copy | 29 | 108 | 109,197 | 257,780 | 468 ms |
| `186d092` | 30 MB, 2 MiB | Damage, repair, power cuts | 38 | 172 | 641,016 | 202,299 | 486 ms |
| `5412dc8` | 300 MB, 8 MiB | Every fault | 42 | 136 | 103,517 | 325,527 | 848 ms |
| `63aa8d4` | 20 MB, 2 MiB | Cutovers and leaders | 35 | 86 | 185,329 | 177,005 | 1,128 ms |
| `94d3269` | 300 MB, 8 MiB | A replica 16 chunks behind | 12 | 61 | 93,425 | 212,595 | 69 ms |
| Total | | | 252 | 870 | 1,705,482 | 1,634,063 | |

No answer was wrong, and all replicas were equal. Each of 58,222 late repeats returned its first result, 28,938 of them from another
group. The runs on `7b74986` and `186d092` had enough writes to evict old write results.

### Finding

14. **The window was 16 chunks, while docs/guarantees.md promised at most 8.** `7b74986` doubled `transfer.WindowChunks`, and the
    docs still said 8 on `94d3269`. The checker's report was a fall of 69.3 MB in one move's progress on `5412dc8`, where 8 chunks are
    67.1 MB. That margin alone proves little, and 12 directed faults on `94d3269` lost at most 33 MB; the source code shows the
    mismatch. This round did not fix it.

### Errors of the checker, and planted errors

- A run on `3cf5b45` ended without a verdict after 57 faults, with one group down. The injected power cut rewrites a node's directory,
  and the checker had killed all three nodes after 10 s, before that ended. One then had a log without a manifest. The checker now waits.
- Each run alters its own record in five ways: a stale `Get`, a stale `MultiGet`, a lost write, a write applied twice, and a refused
  write that applied. The checker reported all five each time.
- A build that ignores stored write results was reported within 4 s, for repeats with another version.
- A build that does not discard cached values after a large batch or an ingest **was missed twice**. The first run was too short to send
  the large batch, and in the second its 4,200 writes had only 600 distinct keys. With distinct keys the checker reports stale reads.
  The runs on `036ddf8` and `90a79ae` still had the weaker batch.

### Not checked

Foreground latency (promise 4), disk amplification (6), the bytes and memory of a repair (8), and bytes that are sent again, as opposed to
reported progress. Also leftover files, old or full disks, failed syncs, overload, small memory limits, membership changes, fenced writers,
TLS, upgrades, clock steps and separate machines. A fault's timing is random, and no run is seeded.

## The repeat after the last fixes

Another model, which wrote neither the product nor the checker, ran the same checker three times, with the window of 16 chunks
that docs/guarantees.md now states. Its verdicts are model-labelled. Each run built the latest commit: `512d106` changed cache
warming, and `fb33f3d` only tests and the journal. No run was repeated.

| Commit | Partition, chunk | Emphasis | Faults | Completed moves | Acknowledged writes | Reads | Longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0b8014d` | 300 MB, 8 MiB | Every fault | 51 | 177 | 160,653 | 336,716 | 1,204 ms |
| `512d106` | 600 MB, 32 MiB | The copy, default log sizes | 32 | 152 | 165,353 | 403,420 | 443 ms |
| `fb33f3d` | 30 MB, 8 MiB | Every fault, 100 more writers | 64 | 235 | 1,156,354 | 248,062 | 1,893 ms |
| Total | | | 147 | 564 | 1,482,360 | 988,198 | |

**No run found a violation,** and each reported its five planted errors. Each of 44,256 late repeats returned its first result, 22,789
of them from another group. A completed move lost at most 57 MB of progress, under two of its chunks.

- The gap of 1,893 ms is close to the limit of 2 s, and above the 1,165 ms of the previous round. Its cause is unknown, because the
  checker names the fault only for a violation. The 12 nodes and the clients had 10 cores of a machine that also ran other tests.
- Finding 14 was closed by changing the documented window from 8 chunks to 16, not by changing the code.
- What the previous round did not check is still not checked.

## The round after the library was separated

A third checker was written by a model that wrote none of the product, so its verdicts are model-labelled. It is not in this
repository. It imports only `api/bulkmoverpb` and `client`, and starts its own processes. Timing is random, and no run is seeded.

### Promises and checks

| Promise | Check |
| --- | --- |
| Linearizable calls, atomic batches and moves (1, 3) | Each read, scan and swap matches one version that agrees with real time. Keys with unique values get the zone test of Gibbons and Korach, which admits unknown outcomes. Every byte of a value is compared. |
| No lost write, and no refused write applies (3) | Each write without an ID also adds a key of its own, which the final scan must have or lack. |
| A write with an ID applies at most once | It is interrupted, sent to random nodes, and repeated up to 20 s later, with the same result. The final version counts the applied writes. |
| Writes resume within 2 s (3) | The gap between one sequential client's acknowledged writes, with one failed node. A group's faults start at least 11 s apart. |
| Equal digests before ownership changes (1) | Each move's digests and owner. The checker's own digest equals each replica's rescan. |
| A completed move is durable (2) | The source is killed and the destination leader's disk is emptied at completion. |
| Foreground p99 (4) | 800 reads and 200 writes per second in an open loop, to another partition of the destination |
| Moves resume, and lose no work (5, 7) | A move ends in 240 s, and aborts only if cancelled. Its progress falls by at most one window. A replica's received bytes are counted. |
| No disk amplification (6) | `write_bytes` in `/proc/PID/io` |
| Followers catch up (8) | The bytes of a repair, and the leader's log during the outage |
| Old and empty disks, damage, and a lost control group | The same checks of the history, and recovery within 120 s |

Two partitions move without a break, and some moves are paused, cancelled or reversed. Every data node also gets direct calls.
On one machine, chunks have 1 MiB, the log retention is 4 MiB, and six clusters share 32 cores at a load average of about 40 to 100.

| Run | Faults |
| --- | --- |
| One node, in two clusters | Kill, restart, pause, terminate, intermittent CPU; an empty or old disk; slow, stalled or failed syncs; stalled reads; isolation, one-way and single-link blocks, blocked clients, dropped large packets, delay; handovers |
| Several nodes | Both leaders killed, paused or emptied; a group, the control group or all nodes killed; rotating pauses; separated groups; damaged files; a slow link; a full disk |
| 11 directed sequences | Among them: an old or empty disk meets a lagging node; a paused mover resumes after a move away and back; a replica that missed the cutover joins the majority; a cancelled reverse move and a restart; damage in every destination replica |
| `examples/embedded` | Kills, pauses and intermittent CPU, for a leader, a group or all nodes, at an election timeout of 300 ms |
| Six machines, one at a time | A power loss of each, two partitions, a pause, 20 IOPS, 20% packet loss, a delay of 150 ms |
| Six machines at once | 8 power losses, which drop unsynced writes. Twice only a majority returned, each time another one. Once a disk of each group was emptied. |

### Runs

| Commit | Where | Faults | Completed moves | Acknowledged writes | Reads | Late repeats | Longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `84ae51b` | One machine, a trial | 19 | 113 | 62,651 | 30,448 | 4,603 | 1,367 ms |
| `87ba4dc` | One machine | 173 | 948 | 752,793 | 381,361 | 63,588 | 1,545 ms |
| `87ba4dc` | Six machines, one at a time | 12 | 158 | 109,233 | 60,646 | 10,660 | 561 ms |
| `87ba4dc` | Six machines at once | 8 | 155 | 84,617 | 45,561 | 8,831 | 5,143 ms, 3 s of it without power |
| `f2ab32e` | One machine | 178 | 1,228 | 872,063 | 435,615 | 71,816 | 1,792 ms |
| `0015b67` | One machine | 182 | 1,220 | 923,770 | 464,618 | 75,708 | 1,426 ms |

**No answer was wrong, no acknowledged write was lost, and no single fault stopped writes for 2 s.** The longest gaps follow dropped
large packets or a stalled sync at a leader. With both leaders killed, a replica received 1.03 to 1.09 times the partition. A follower that
missed 60 MB of overwrites received 0.01 times it. The six machines had 2 cores each, and 4 to 16% steal time.

### Findings

15. **The foreground p99 rose 2.6 to 4.1 times on machines with two cores.** Not fixed. The run was on `87ba4dc` with default settings,
    a 2 GB partition, disks of 250 MiB/s and links of 2,500 Mbit/s. Its steal time was not collected.

    | Move, MB/s | Read p99 before and during, ms | Write p99, ms |
    | --- | --- | --- |
    | 80 | 7.8, **22.3** | 8.6, **22.5** |
    | 102 | 7.3, **29.8** | 8.0, **29.0** |
    | 56 | 8.3, **28.8** | 9.1, **28.8** |

    It was not profiled. The network's tunnel runs on the same two cores, so requests may wait before they reach the node, where pacing
    cannot measure them.

    **On one machine, two of three short moves also missed the limit for writes.** That was `0015b67` with `dev --profile reference` and 1.2 GB.
    Each move took about 8 s, which may be too short for pacing to settle. Longer moves were not tried.

    | Move, MB/s | Read p99 before and during, ms | Write p99, ms |
    | --- | --- | --- |
    | 153 | 6.0, 9.8 | 10.0, 15.8 |
    | 142 | 5.2, 10.0 | 7.3, **17.7** |
    | 142 | 5.0, 9.4 | 6.9, **15.1** |

16. **A small partition under scattered writes is rewritten during its move.** Not fixed. For 150 MB, one destination's new files had 165 MB
    in staging and 152 MB in the store, 2.1 times the partition. The written keys lie in 64 evenly spaced ranges, and the small log retention
    probably forces the flushes. Guarantee 6 permits "some compaction". Default sizes were not tried.
17. **A move can report 0 copied bytes after a restart or an election,** until its new mover has read the checkpoint. Not fixed. No work is
    lost. The trial reported it as lost progress, and the checker now counts such reports separately.

### Errors of the checker, and planted errors

- `write_bytes` overstates the writes to a reused log segment. On this kernel, 1,000 synced overwrites of 4 KiB in a cached file counted as 285 MB,
  while the device wrote 4.2 MB. An idle move back to its former owner therefore failed the limit of 1.1 with 1.28 to 1.30. With the log
  evicted from the page cache first, both directions give 1.03.
- Under writes the same counter gave 1.25 to 6.94, the latter despite the eviction. **The checker's limit of 1.5 on that figure was removed
  after it failed,** so the later runs do not check amplification under writes. Finding 16 counts file sizes instead.
- Each run plants a stale read, a lost write and a refused write that applied in its record. With versions, it also plants a stale versioned read and a
  repeated write. All were reported.
- Four faulty builds were each reported in one run of 40 s: without `Log.Sync`, without stored write results, without ReadIndex, and with
  a tenfold election timeout.

### Not checked

TLS, membership changes, upgrades, overload, fenced writers, clock steps, memory during a repair, and partitions over 2 GB. The embedded host
had no power loss or network fault. The separate machines did not repeat their runs on the last commit, and ran no faulty build.

## The round with follower reads and ranges

A model that wrote none of the features under test extended a separate checker, so its verdicts are model-labelled. Twelve nodes share four cores of a busy machine, with their
files in memory, chunks of 256 KiB and a scrub every 4 s. Four partitions of 12,000 keys move without a break, and one is split up to 11 times. Values have 0 bytes to 16 MiB.

| Promise | Check |
| --- | --- |
| Linearizable calls, and no lost or repeated write (1, 3) | Versions order the writes. Every byte of each read, scan and condition matches one version that agrees with real time. A refused write never applies. |
| The same at followers | Over a third of the reads allow a follower, through the Go client or directly at any node. |
| Conditional batches | All of up to five conditions held at the batch's version, or one did not and nothing changed. |
| A snapshot is one version (1) | Its pages are read as merged scans, up to 2 s after it was opened. |
| A split changes no write (1) | Each range's history continues its parent's, from the last version that its two parts share. |
| Writes resume within 2 s (3) | A probe's latency, while one node has failed |
| Moves are atomic, durable and resumable (1, 2, 5, 7) | Each ends, with equal digests, and no store or staged file is left. The digest of a final scan equals the replicas' rescan. |
| Old, empty and damaged disks, and lagging followers (8) | The same history, and three current voters within 90 s |

| Commit | Run | Faults | Completed moves | Splits | Requests | Acknowledged writes | Answered reads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `21b01e8` | One fault at a time | 31 | 168 | 11 | 412,027 | 158,267 | 152,366 |
| `21b01e8` | Three at a time, of 27 kinds | 107 | 136 | 11 | 250,731 | 90,406 | 86,947 |
| `21b01e8` | Three at a time; each kill is a power loss | 60 | 32 | 11 | 81,844 | 23,700 | 26,500 |
| `21b01e8` and `e38d108` | Two at a time, at version 4; a restart takes either release | 58 | 63 | 0 | 112,885 | 37,599 | 39,037 |
| `7c577d5` | Three at a time, of 24 kinds | 73 | 112 | 11 | 235,675 | 85,397 | 81,651 |
| | **Total** | **329** | **511** | **44** | **1,093,162** | **395,369** | **386,501** |

**No answer was wrong, and no acknowledged write was lost.** The totals include 187 moves of ranges, 40,340 conditional batches, 3,262 pages of snapshots, and about 33,700 direct reads that a
follower served. The longest write under one node's fault took 331 ms, in the first run alone. Five runs on earlier commits, with 499 faults, 437 moves and 1,699,319 requests, were clean too.
The checker reported a stale read, a lost write and an omitted record that were planted in the split partition's history. It also reported a build whose followers skipped
their read index and whose batches tested only their last condition; those two faults were not tried apart.

One more run followed the last change of code, at `3e6c50f`: 62 faults, three at a time, with 11 splits and 195,099 requests. Every check passed.

### Findings

18. **A merged scan could read a file that the open had rejected.** Found by reading, and fixed. If another valid table had replaced a table's file, a view from before the range
    repair read that file afterwards, and omitted records without an error (`partition.TestBulkScanReadsNoFileThatTheOpenHasRejected`).
19. **Two moves of about 6 MB took 35 and 64 s,** at about 120 KB/s, while pacing named a node's latency. Other moves, scrubs and faults shared those nodes. The cause was not found.
    One guess is that each small chunk pays again for a block of 16 MiB.

### Not checked

The p99 (4), disk amplification (6), the bytes that a repair or a resumed move sends (5, 7, 8), backups (9) and bulk loads. Also TLS, real disks, several machines, large partitions, idle groups, a sustained overload,
accepted restores, the finalization of an upgrade, the previous release's client, and fences or reads of several ranges in one call on a split partition.

## The round with merges, spares and the balancer

A model that wrote none of the product extended a separate checker, so its verdicts are model-labelled. The cluster and the values are those of the previous round. Two to four such clusters
shared four cores, at a load average of up to 264. The previous round's checks were repeated, except conditional batches, with these additions:

| Promise | Check |
| --- | --- |
| A split, a range's move or a merge changes no write (1, 3) | Up to four partitions are split, moved by range and merged throughout. Each of a partition's 120 atomic prefixes has its own history, in which the version never falls. |
| A write that is repeated across a split or a merge applies at most once | The same histories. An acknowledged write ID is also sent again with another value, which must never appear. |
| A stale route gives a refusal or a right answer | Direct reads, at any node, name the range that held the key up to a second earlier. 40% of all reads allow a follower. |
| A range's snapshot is one version, and a superseded fence stays refused | Each is held for up to 2 s, while splits and merges continue. From seed 110 on, and in the power-loss run. |
| A spare replaces a dead node without a command | `--replace-after 14s`. In about half of the cases the dead node returns, and must exit. |
| The balancer's actions are ordinary moves, splits and merges | A window of 2 s. The load changes its partition every 20 s. |

| Commit | Seed | Run | Faults | Completed moves | Splits | Merges | Replacements by spares | Requests | Acknowledged writes | Answered reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `510f0df` | 101 | Three faults at a time, without the additions | 100 | 75 | 0 | 0 | 0 | 390,783 | 131,383 | 115,747 |
| `510f0df` | 102 | Two at a time | 27 | 43 | 37 | 33 | 1 | 83,107 | 27,469 | 24,289 |
| `510f0df` | 103 | Three at a time | 67 | 43 | 44 | 38 | 1 | 123,675 | 34,732 | 37,979 |
| `510f0df` | 104 | The balancer; one at a time | 24 | 16 | 10 | 2 | 0 | 101,758 | 38,264 | 35,607 |
| `aaa5ba0` | 106 | Two at a time; every partition is split | 99 | 111 | 149 | 138 | 6 | 151,463 | 44,903 | 45,790 |
| `aaa5ba0` | 107 | Three at a time | 102 | 90 | 77 | 70 | 5 | 134,294 | 36,670 | 38,885 |
| `aaa5ba0` | 109 | The balancer; one at a time | 39 | 18 | 15 | 1 | 1 | 229,744 | 91,849 | 83,571 |
| `2121cbe` | 110 | Two at a time | 45 | 84 | 80 | 73 | 4 | 105,638 | 33,861 | 32,912 |
| `2121cbe` | 108 | Three at a time; each kill is a power loss | 60 | 2 | 21 | 16 | 0 | 138,874 | 14,643 | 14,777 |
| `2121cbe` | 112 | One at a time | 31 | 153 | 137 | 128 | 1 | 245,729 | 75,355 | 77,991 |
| `2ba3b3f` | 201 | Three at a time | 168 | 134 | 151 | 148 | 2 | 481,534 | 159,197 | 155,242 |
| `2ba3b3f` | 202 | The balancer; one at a time; each kill is a power loss | 33 | 14 | 11 | 0 | 3 | 161,585 | 60,145 | 54,758 |
| `3492abb` | 203 | Two at a time, for 50 s | 64 | 54 | 40 | 36 | 0 | 88,868 | 29,936 | 28,387 |
| | | **Total** | **859** | **837** | **772** | **683** | **24** | **2,437,052** | **778,407** | **745,935** |

**No answer was wrong, and no acknowledged write was lost.** The totals include 48 moves, 36 splits and 3 merges by the balancer, 2,638 scans of range snapshots,
2,986 batches with a superseded fence, and about 51,900 direct reads that a follower served.
The checker reported each of five errors that were planted in a prefix's history: a stale read, a lost write, an omitted record, a refused write that applied, and a swap reported as unmet.

### Findings

20. **One write took 2,014 ms, against the bound of 2 s,** after a leader's reboot (seed 112, load average 183). Its group had a new leader before the write began, and two merges were in progress there.
    Another group changed its leader in the same second without a fault, which suggests a lack of CPU time. The cause was not found. The longest such write in the other runs with one fault at a time took 1,166 ms.

### Errors of the checker

- Seeds 101, 103 and 108 reported that a group did not recover. Two voters had rebooted while the third had an empty disk, so the group [waited for an operator](../docs/guarantees.md#empty-and-old-disks), as documented.
  The reports of a late move and a late spare had the same cause. `group accept-restore` ended each wait, and the histories lost nothing. The checker now runs that command itself.
- Seed 201 reported that no spare had replaced a dead node within 150 s. Another voter had rebooted meanwhile, so the group waited in the same way, until the dead node returned.
  The checker's only `accept-restore` came while that voter was down again, and was refused.
- In seed 101 `accept-restore` quarantined the copy of a cancelled move, as documented. The next move of that partition into the group therefore aborted, and the check for leftover stores failed.
- Seed 102 counted 3,021 final refusals as violations. Those that it printed were direct requests for another range's key, which a node does not forward. Later runs accept only that case, and had no other.
- Two earlier runs with power losses ended without a verdict, and are not counted. One lacked its data directories. The other cut the power of a node that was still starting.

### Not checked

The p99 (4), disk amplification (6), the bytes that a repair or a resumed move sends (5, 7, 8), backups (9), bulk loads and conditional batches. Also TLS, real disks, several machines, large partitions,
overload, upgrades, zones, rebuilds of a group, drains, and the quality of the balancer's decisions. In a split partition, atomicity and order across prefixes are not checked, and an extra write shows only if a read sees its effect.

## The round with backups, upgrades and rebuilds

A model that wrote none of the product extended the previous round's checker, so its verdicts are model-labelled. That model later wrote the fix of finding 21.
The cluster and the values are unchanged. One to three such clusters shared four cores, often with other tests. Every check of the previous round was repeated, with these additions:

| Promise | Check |
| --- | --- |
| A backup has every earlier acknowledged write, and each batch whole (9) | Each backup is restored and scanned. All 12,000 keys enter the history as one read, during the command that finished the backup. They must match the backup's version, or one version of each atomic prefix if it has several ranges. |
| A restore or a load creates exactly its records, or nothing (9) | A quarter of the commands get a timeout of up to 1.5 s, and are killed then. A partition that exists afterwards must be complete, with the backup's digest and version, or equal to the shuffled input of the load. |
| Every listed backup keeps its files (9) | Four writers and their pruners share one directory, and `backup verify` must pass at the end. |
| A snapshot and an export are one version of each range (1) | Each whole one enters the history as one read. A snapshot's read ends with `OpenSnapshot`, and its pages follow with delays. |
| Conditional batches, and follower reads | All of up to four conditions held at the batch's version, or one did not. 40% of the reads allow a follower. |
| An upgrade loses nothing | The cluster starts on `e38d108`. Nodes are upgraded, and some rolled back, among moves and faults. The finalization must fail while one is old. Splits and backups follow it. |
| A rebuild of the control group loses nothing | Its three disks are erased among moves, backups and the data groups' faults. The rebuild must end and find every partition, and no client may get a final refusal. |

### The final commit

**Every check passed on the code of `2f8eaf2`,** built from `9212665`, which changes only documents. The six modes ran two at a time, with about two minutes of faults each. None was repeated.

| Seed | Mode | Faults | Completed moves | Splits and merges | Restored backups | Rebuilds | Requests | Acknowledged writes | Answered reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | Three faults at a time | 68 | 56 | 41 | 32 | 0 | 48,351 | 11,323 | 14,065 |
| 402 | Two at a time; each kill is a power loss | 32 | 53 | 75 | 21 | 2 | 90,297 | 21,949 | 26,661 |
| 403 | The balancer; one at a time | 18 | 21 | 10 | 64 | 0 | 25,505 | 7,799 | 8,800 |
| 404 | An upgrade from `e38d108`; two at a time | 66 | 71 | 14 | 14 | 0 | 70,586 | 19,092 | 21,579 |
| 405 | Rebuilds of the control group; two at a time | 47 | 45 | 58 | 15 | 5 | 64,763 | 17,128 | 19,814 |
| 406 | Ranges and spares; one at a time | 18 | 88 | 182 | 46 | 0 | 74,334 | 19,631 | 23,298 |
| | **Total** | **249** | **334** | **380** | **192** | **7** | **373,836** | **96,922** | **114,217** |

They include 30 kinds of fault, 57 loads, 991 whole snapshots, 5 replacements by spares, 31 actions of the balancer, and about 19,700 direct reads that a follower served.
The longest write within the conditions of the 2 s bound took 1,188 ms. Two documented waits needed `accept-restore`. All 23 errors that were planted in copies of seed 401's histories were reported.

### Earlier runs

| Commit | Seeds | Runs | Faults | Completed moves | Splits and merges | Restored backups | Rebuilds | Requests | Acknowledged writes | Answered reads | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `41fd96b` | 301, 311 to 313, 321 to 323 | Two or three faults at a time | 421 | 373 | 415 | 198 | 25 | 737,297 | 205,812 | 230,818 | Clean |
| `41fd96b` | 341, 342 | Each kill is a power loss | 53 | 76 | 82 | 36 | 9 | 132,474 | 34,024 | 40,094 | Finding 21 |
| `e38d108` to `41fd96b` | 302, 331, 332 | Upgrades | 153 | 173 | 54 | 39 | 2 | 298,054 | 86,114 | 89,538 | Clean |
| `906e15a`, `2ac74eb` | 351 to 357 | One at a time; six of the runs three at once | 176 | 847 | 1,454 | 64 | 0 | 739,992 | 187,775 | 240,466 | Finding 22; an error of the checker |
| `dc32d37` | 361 to 366 | All six modes | 227 | 351 | 374 | 257 | 10 | 585,489 | 158,075 | 173,075 | Errors of the checker |
| `cadb478` | 361, 362, 371 to 376 | All six modes | 369 | 450 | 446 | 286 | 14 | 625,663 | 161,971 | 188,818 | Clean |
| | | **Total** | **1,399** | **2,270** | **2,825** | **880** | **60** | **3,118,969** | **833,771** | **962,809** | |

They include 34 kinds of fault, 401 incremental backups, 614 killed commands, 252 loads, 4,599 whole snapshots, 24,113 conditional batches, 5 finalizations, 27 replacements by spares, and about 139,000 direct reads that a follower served.

**The checker can fail.** It reported each of twelve errors that were planted in a split and in an unsplit partition's history. The seven new ones are a backup or a snapshot that omits a write or splits a batch, an export that splits one,
a stale follower read, and an ignored condition. It also reported a load without one record, deleted backup files, and a partition that a rebuild lacks.
No faulty build was tried, and nothing was planted for the checks of an early finalization, or of a restored partition's digest and version.

### A move of 20 GB

Two runs on `906e15a` moved 20 million records, of 20.24 GB, which take 2.33 GB on disk. Nodes had the defaults and 2 GiB of memory, and shared four cores and one ext4 disk. Eight clients wrote throughout, and checked each read.
Four source leaders and three destination leaders were killed. One follower was down from 26 to 80% of the copy, and was killed again while it caught up.

| | Without a rate limit | At 200 MB/s |
| --- | --- | --- |
| The move; its cutover | 71 s; 21 ms | 123 s; 17 ms |
| Checked writes, and as many reads | 39,753 | 106,449 |
| The follower caught up by | Its peers' staged files | A repair, which resumed after the kill |
| It received, for the move and afterwards | 420 and 1,955 MB | 708 and 1,837 MB |
| The other destination replicas received | 2,419 and 2,592 MB | 2,476 and 2,568 MB |
| Largest fall of the reported progress | 0 | 247 MB, logical |
| Peaks of any node's log, staging and resident memory | 25, 1,911 and 594 MB | 66, 674 and 915 MB |

Every read was right. In both runs, all three replicas' rescans had the digest that the checker computed from its own record. The data compresses ninefold, so the rates say nothing about other data.

### The reproductions of earlier bugs

A separate set of 155 programs reproduces fixed bugs. One whole run on `41fd96b`, three at a time beside the checker on four cores, passed 147.

| Cases | Result | Explanation |
| --- | --- | --- |
| Two of a write to the first release | Set-up error | By design: the client refuses that release. |
| A large write beside small ones; a plan beside a saturated group | Failed | Each passed alone. Both depend on rates that the shared cores did not deliver. |
| A repair under hot long keys; a plan during an outage | Set-up error | Their loads stayed below the required rates. Each passed alone. |
| Disk use under overwrites | Set-up error, twice | The same cause. It passed on idle cores, with 648 MB against its limit of 676. |
| A step of the clock | Timeout without output | It compiles a modified Go library first. It then failed once beside two clusters, where it saw no pause in 25 s, and passed twice with the step and twice without. Pauses can be 16 times rarer when requests are slow. |

### Findings

21. **A control group with lost disks told 59 calls that their partitions do not exist,** after every data node had rebooted before the rebuild (seed 341). [Fixed](bugs/control.md#empty-records-deny-after-outage) in `906e15a`. No write was lost.
22. **Writes exceed 2 s when the nodes lack CPU time, which probably explains finding 20.** With one cluster on four cores, the longest of a run with 37 faults took 368 ms. With three clusters, three of six runs broke the bound, for two reasons:
    - A killed process needed up to 1.9 s to exit, and kept its sockets open meanwhile, so its clients waited as for a silent node. One such write took 2.24 s, in a run without large values.
    - A value of 16 MiB took seconds to replicate. The writes behind it took up to 2.8 s without any fault, and 5.3 s beside two.

    The logs of seed 112 fit both: its killed node restarted 0.7 s late, and another group stalled for about 1.3 s. That group kept its leader and its term, contrary to finding 20. That run recorded neither exits nor sizes, so the cause is inferred.
23. **The slow moves of finding 19 shared pacing's minimum rate with the checker's own scans.** That minimum, 2 MiB/s, is for all bulk work of a node. With `--fixed-bulk-rate 2MiB/s` and no fault, single moves of 6 MB took 5 to 12 s, with their pauses and manual cutovers.
    Beside the checker's scrub every 4 s and verification every second, one took 29 s. With four partitions, moves took up to 35 s and reported as little as 166 KB/s. The guess about blocks of 16 MiB is not needed, and was not tested.
24. **A command that spans a rebuild can end with a misleading error.** A split, merge, move or restore says that its `sequence_number` "was not returned by GetSequenceNumber". A backup said that its partition was dropped and created again, because
    the rebuild changed the `creation_id`; `41f6d3c` keeps that ID.

### Errors of the checker

The previous round had adapted the checker without a review. Two adaptations were too wide, and were narrowed before any run:

- It ran `accept-restore` for any group that waited, which would have hidden a needless wait. That is now a violation, unless a reboot met a fault that had taken a disk or a node from that group.
- It accepted any abort that named a restore. That now needs an earlier `accept-restore`.

Its exemption of direct requests was right: in the run without faults, every such refusal was for another range's key. Three errors showed in this round:

- Seed 355 reported a version that fell, and four consequences. The Go client skips a range's empty page, so the response had the next range's version. Keys before a page's first record are now a read without a version.
- Seed 363 reported a restored partition with twice its backup's version. The balancer had split it.
- Seeds 361 and 362 reported a late spare, a late recovery and a needless wait. In each, a voter had rebooted beside a dead or empty one, which is a documented wait, and the checker's `accept-restore` came up to 2.5 minutes late.
  Its polls of the status probably timed out. They now get 3 s, and **the timeouts for a spare and a recovery now start again at each `accept-restore`.** Both seeds then passed, but a seed does not fix the timing.

### Not checked

The p99 (4), disk amplification (6), S3, TLS, several machines, overload, zones, drains, the rebuild of a data group, the previous release's client, and the quality of the balancer's decisions.
In a split partition, the order across prefixes is not checked, and an extra write shows only if a read sees its effect.

## With merges, spares and the fixes for cluster version 6

A model-run tester extended the checker with merges, the balancer, spares, TLS and groups of five, and ran it with the record cache on. It omits rates, latency, `import`, `load`, roles, upgrades and rebuilds.

| Commit | Requests | Faults | Result |
| --- | --- | --- | --- |
| bc57c64a | 2.49 million, in 18 runs | 964 | No lost write and no stale read. Directed runs with idle clients found four bugs, all fixed since; one returned [half of a batch](bug-multi-get-at-outdated-boundary.md). |
| 0e3dd585 | 388,164, in one run | 17 | Every check passed. Two writes ended with an unknown outcome in merged partitions, which is a known issue. |
