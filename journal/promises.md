# An independent check of the promises

## Problem

The fault tests were written with the system, so they can share its wrong assumptions. A second checker was written from the
README, `docs/` and the two public `.proto` files, by a model that had not written the system. It is not in this repository, and
imports only `api/bulkmoverpb` and `client`.

**The last round, on `331b3cd`, found no violation. It does not cover promise 4 or any speed.** The first round found no wrong
answer, and two faults of availability.

## Method

Three partitions of 20 to 250 MB move between groups while clients use all seven unary calls. They send them through forwarding nodes, directly, and
(single-key calls) through the Go client. Probes write a new key at every data node, and read the latest acknowledged one. Every write and
every successful read is recorded. The checker requires that:

- each value's bytes are ones that a client sent, and each key's history is linearizable (Porcupine), without the refused writes;
- scans are ordered and omit no key, and `MultiGet` sees all of a batch or none;
- versions are unique and never decrease, and the last one is between the counts of acknowledged and possibly applied writes;
- a digest computed from a final scan equals each replica's rescan, and no other store or staged file is left (one machine only);
- every move ends within 240 s, aborts only if cancelled, keeps its outcome, and leaves the expected owner;
- with one node killed or paused, no partition goes 2 s without an acknowledged write (one machine only).

On one machine, 12 nodes each had a network namespace and a tmpfs. A fault fired during the copy, or on the first `REASON_CUTOVER`.

| Kind | Faults |
| --- | --- |
| Process | Kill, pause or terminate one node, also until the move ends; both leaders; a whole group; the control group; all nodes |
| Disk | Empty or old, on one node or each in turn; full, on one node or all three; damaged tables; deleted staged files |
| Network | One node, one direction, one link, a whole group; random combinations with kills and pauses |
| Operator | Cancel, also during a kill; pause; reverse; leader transfer; a repeated request ID |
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
| **`331b3cd`** | One, small | 131 | 191 | 1,078,914 | 910,377 | Clean |
| **`331b3cd`** | One, default | 48 | 74 | 590,055 | 500,598 | Clean |
| **`331b3cd`** | Six, small | 35 | 112 | 276,644 | 227,632 | Clean |

On `331b3cd`, `bulkmover fault-test --moves 70 --seed 270108` also passed, with 71 moves and 121 faults.

### The checker can fail

| Bug added to a copy of the source | Report |
| --- | --- |
| A frozen partition accepts writes | 31 violations |
| Unary reads skip ReadIndex | 6 violations. A first run of 25 s missed it, because its four faults all hit followers. |
| The client calls an unknown outcome retryable | 17 violations. Two first runs missed it, because they linked the unmodified client. |
| Change batches omit deletions | All 5 moves aborted with a digest mismatch, and no answer was wrong |

## The eight promises

The figures are from `331b3cd` unless a row says otherwise.

| Promise | Evidence | Not checked |
| --- | --- | --- |
| 1. Atomic moves | No read or scan saw a partial partition, and every final digest matched. Cancelled moves left no file. The omitted deletions above (`b1a9c59`) show that the digest stops a bad copy. | A completed move reports one stored digest as both source and destination, so their equality is no evidence. |
| 2. Durable | Directly after `completed`, the whole source and the destination's leader were killed, and a full scan was right. Six power losses of a whole group lost nothing. | Torn sectors |
| 3. No lost writes | No acknowledged write was lost and no refused one applied. The longest gap with one node killed or paused was 865 ms (1,158 ms in the first round). With three 32 MiB batches at the cutover it was 1.02 s. On six machines, only the power losses of a whole group exceeded 2 s. | Distant sites, and other election timeouts |
| 4. Foreground p99 within 2x | None here; see [docs/performance.md](../docs/performance.md). [scale.md](scale.md) has runs that **miss** it. | All of it |
| 5. Resumable | A 1,200 MB move with default settings had two leader kills in each group. Each replica received 1,427 to 1,443 MB, and reported progress never fell. Moves completed after a kill of all nodes. | A pause that outlasts the change index |
| 6. No amplification | For an idle 500 MB move, each destination process wrote 509 MB to disk (`/proc/PID/io`), and its log stayed under 0.01 MB. | Amplification under writes; the count of 8 chunks, which the API does not show |
| 7. No lost work in flight | After those four kills, the export equalled the input and all replicas agreed. They cost 243 MB in all, under one window. Deleted staged files did not fail a move. | That exactly 8 chunks were in flight |
| 8. Lagging followers | A follower that held 1,200 MB and missed 600 MB received 603 MB, with a kill halfway. The group's peaks were 280 MB of log, 705 MB of staging and 1.26 GB of RSS. | 500 GB. One size does not show that the peaks are bounded. |

## Other claims

Both rounds ran about 200 commands as the docs give them, or with bad input.

| Page | Held | Not checked |
| --- | --- | --- |
| README | `demo`, the first steps, the size limits | Its speeds, which are those of docs/performance.md |
| cli | Exit codes; `import` with CRLF, a byte order mark, blank lines, duplicates and invalid lines; a 16 MiB value through export and import; names such as `../../x`, with control characters, or of 255 bytes; a full output device | Shell completion, each JSON field |
| client | Error classes; forwarding; keys, values and batches at and over their limits; a dropped and recreated partition; the digest's formula | Throughput, overload limits, reflection |
| moves | Dry run, manual cutover, pause, cancel, reverse, request IDs; refusal without space; a pause for disk space that ends by itself | Queue limits, the bytes of a reverse move |
| rebalancing | `top`, `group drain`, and `plan` and `apply` of an empty plan | The choice of moves |
| deployment, membership, rolling-restart | `cluster init`, invalid topologies and settings, another node's data directory; replacing and removing nodes; adding and removing a group; restarts with SIGTERM | Release archives, ssh, systemd, groups of five, mixed versions |
| lost-quorum | Two empty disks form no majority; `node export` and the rebuild restore equal digests, with moves open both ways. Without the control group, traffic continues, a move completes, and a new client works. | Recovery in mid-cutover |
| security | The client, monitor and admin roles on gRPC and HTTP; renewal without a restart | Expiry, replacing the CA, the peer services' role |
| monitoring | `/readyz`, and every metric's name but that of hot partitions | Values, alerts, the dashboard, the page's content |
| performance, benchmarking, architecture | | Move rates, p99 ratios, request and import rates, memory, scale, internals |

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

`cutover_ms` ended when the mover delivered the decision. With the leaders' link cut, it was 6,051 ms for a gap of 71 ms,
which would fire `BulkmoverCutoverSlow`. It now ends when any destination replica reports the activation.

After one more change to the removal of stores, the checker ran again on one machine at `5a5c792`: 35 moves and 222,205 acknowledged writes, with no violation.
