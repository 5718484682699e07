# One slow or failed node, on separate machines

## Method

Seven virtual machines of 6 cores, with each data node pinned to 4, TLS, and outside caps of 250 MiB/s and 2.5 Gbit/s. The partition had 5 GB of `blobs`,
and each group 1 GB of others; page caches were not emptied. One `bench` per series sent the `reference` traffic, and found no wrong answer.

During its `--after`, a wall-clock schedule repeated a trial: start a move, apply a fault 7 s later for 11 s (30 s for `stolen-cpu`), cancel the move, and wait 5 s.
So **no trial includes a cutover, or a rate timed to the acknowledgement.** The figures come from the report's histograms and gaps, not from its `fault:` line.

| Series | Trials | Build | Steal time of groups 1; 2, % of busy time | Baseline read p99, ms | Source | A move without a fault, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| A | 1 | `84ae51b` and the change of `6d58988` | 20, 36, 20; 15, 14, 11 | 11.8; 10.5 | 2 | 106 |
| B | 2, 3 | The same | 40, 25, 8; 16, 31, 8 | 15.9; 7.5 | 1 | 142 |
| C | 4, 5 | `6d58988` and the change of `0fa7020` | 20, 28, 12; 8, 18, 14 | 12.9; 11.6 | 2 | 161 |

`stolen-cpu` has two trials in B and three in C. A script error lost the rates of A. The baseline is 20 s without a move, under that time's leader.

The faults differ from those of a local `bench`. `slow-disk` is 25 MiB/s and 600 IOPS, and `hung-disk` 2 B/s, both by cgroup. The kernel has no netem, so **`slow-link` only
caps what the node sends at 250 Mbit/s,** and adds no delay. `isolate` uses black-hole routes.

## All trials

A gap of "-" is under 50 ms. Recovery is the first of three seconds with a p99 within twice the baseline; "no" means not during the fault. The end ratio covers the fault's last 5 s.
Rates cover the 3 s before the fault, and its seconds 5 to 11.

| Fault | Node | Write gap, ms | Recovery, s | End ratio | MB/s before/during |
| --- | --- | --- | --- | --- | --- |
| `kill` | source leader | 300, 247, 663, 315, 274 | 7, 1, no, 1, 1 | 3.0, 0.9, 6.4, 2.0, 1.3 | 151/151, 122/95, 155/102, 160/136 |
| `kill` | destination leader | 360, 251, 320, 231, 287 | no, no, no, 1, no | 2.4, 2.0, 3.6, 2.1, 2.0 | 162/66, 136/126, 164/123, 151/129 |
| `pause` | source leader | 270, 250, 284, 257, 348 | 1, 6, no, 1, 1 | 1.3, 1.7, 4.6, 1.4, 0.8 | 149/145, 127/107, 137/138, 126/122 |
| `pause` | destination leader | 360, 250, 350, 273, 345 | no, no, no, 6, 3 | 4.5, 1.9, 18.1, 1.0, 1.8 | 171/147, 171/136, 146/103, 152/115 |
| `isolate` | source leader | 281, 444, 277, 296, 238 | no, no, 1, 5, 1 | 2.2, 12.0, 2.9, 1.6, 1.8 | 57/33, 157/166, 100/95, 162/165 |
| `isolate` | destination leader | 304, 273, 271, 309, 350 | no, 7, no, 1, no | 3.9, 4.9, 2.8, 0.8, 9.0 | 117/172, 175/144, 127/140, 156/128 |
| `hung-disk` | source leader | 1111, 1098, 1071, 1040, 1159 | 2, 5, no, 6, no | 2.2, 1.7, 3.3, 1.2, 3.5 | 173/159, 143/94, 164/141, 123/100 |
| `hung-disk` | destination leader | 1190, 1044, 1331, 1117, 1049 | no, no, no, 3, no | 2.7, 3.5, 3.4, 1.7, 4.5 | 153/174, 171/197, 141/129, 120/97 |
| `slow-disk` | source leader | 89, 88, 92, 195, 89 | 1, 1, 4, 2, 1 | 1.1, 1.1, 2.9, 1.8, 3.5 | 157/156, 152/160, 161/151, 115/101 |
| `slow-disk` | destination leader | 196, 99, 206, 196, 192 | 7, 2, no, 1, no | 2.0, 4.5, 10.7, 1.5, 5.3 | 139/138, 156/149, 165/164, 141/194 |
| `slow-link` | source leader | -, -, -, -, - | 1, 0, 7, 0, 3 | 2.5, 0.5, 2.9, 1.2, 1.3 | 153/146, 93/54, 143/162, 158/141 |
| `slow-link` | destination leader | 53, -, -, -, - | no, 0, 0, 0, 2 | 2.9, 1.2, 1.5, 2.2, 1.8 | 63/168, 39/104, 160/87, 138/120 |
| `slow-cpu` | source leader | 956, 509, 504, 199, 202 | 3, no, 2, 2, no | 1.4, infinite, 1.2, 1.2, 4.0 | 86/21, 154/129, 145/108, 134/116 |
| `slow-cpu` | destination leader | 196, -, 199, 106, 198 | 7, 0, no, 2, 2 | 2.1, 1.9, 12.7, 1.7, 2.4 | 112/146, 155/174, 149/137, 157/161 |
| `slow-disk` | source follower | -, -, -, -, - | 0, 0, 0, 0, 0 | 1.4, 1.3, 0.8, 1.4, 1.5 | 173/197, 168/166, 171/162, 159/129 |
| `slow-disk` | destination follower | -, -, -, -, - | 1, 3, no, 0, 2 | 1.4, 1.5, 2.9, 1.4, 1.6 | 158/159, 176/134, 157/141, 149/129 |
| `stolen-cpu` | source leader | 58, -, -, 79, - | 7, 0, 7, 11, 10 | 0.6, 1.9, 0.8, 3.4, 2.0 | 159/213, 128/199, 38/95, 180/122, 146/75 |
| `stolen-cpu` | destination leader | -, -, -, 72, 61 | 8, no, no, 11, no | 1.6, 3.6, 2.7, 0.8, 3.0 | 161/161, 169/177, 119/112, 155/137, 150/86 |

| Target | Result |
| --- | --- |
| A lost leader: median gap of 300 ms, no failure | Met: median 286 ms, worst 663 ms |
| A slow or hung leader: gap under 2 s | Met: worst 1,331 ms |
| The same: p99 within 2x in 2 s | Missed: 19 of 40 trials |
| A fifth of the CPU: p99 within 1.3x | Missed: 3 of 10, against the baseline without a move |
| 80 MB/s; 80% of the rate | Missed: 69; 57 of 74 |
| 90% of the rate 5 s after a lost leader | Missed: 10 of 24 |

The ratios are noisy. Before the fault they were 0.5 to 6.7, and a fault usually hits the machine with the least steal time, because that one leads. The 1.3 goal
compares with the best leader, which was not measured by itself. The second `slow-cpu` trial of the destination has no gap, so its node probably no longer led.
The leader at a fault's end was still the faulty node in every `slow-link` trial, three of `stolen-cpu`, and the destination's last `slow-disk`, which was not investigated.

## A new leader that slows down

Requests failed in one trial: **20,264 reads** passed the generator's limit of requests in flight, in the source's second `slow-cpu`. That node had taken over 0.85 s
earlier, and the rule left a leader alone for 8 s unless it stalled. With 78 ms against its follower's 14 it was only degraded, and handed over after 8.7 s. The
destination's first trial had the same cause, and took 3.9 s.

A degraded leader can now be replaced after 2 s. The model's case takes at most 1 s instead of 5.2. The four `slow-cpu` trials of C handed over after 1.0 s, but
none was shown to begin in a leader's first 8 s, so they do not prove the fix.

## Leader changes without a fault

On one shared machine (load average about 40 to 77, `reference`, files in memory, the build of A), 70 moves of 400 MB at 20 MB/s ran in 35 minutes, 25 of them inside moves.
There was no election and no handover. Seven seconds before the first move, all three groups, the idle control group too, lost their leaders within 20 ms, probably in a stall of the machine.
Six of the runs scored 0 for a p99 ratio of 2.01 to 6.59, against baselines of 1 s. This was not run on separate machines.

There, steal time moves between machines, and **leadership follows it about once a minute.** In 23 minutes of loading and idling, on `857e275` with the change of `6d58988`, the two groups had 12 and 22 handovers
and no election by timeout. In the 26 minutes of A and B they had 19 and 15 for steal time.

Tried and not kept: for 5 minutes after a change, require a slow verdict for 15 s more. In the model of steal time that moves every 30 s, it made the same 19 handovers, and
left a slow leader for 363 s of 600 instead of at most 95. It was not run on real machines.

## The reproductions of half-failed machines

All exit 0 on the build of A, one run each unless stated, at a load average of about 68.

| Fault | Result |
| --- | --- |
| The leader cannot append | A gap of 1.36 s |
| Its reads hang, under reads; under writes | 1.08 s; 1.16 s |
| A client's connection stalls; only peers reach the leader | 219 ms; 274 ms |
| A node's connection to itself | 203 ms; there is none to stall |
| The destination's leader is cut off at the commit | 355 ms |
| The control link is blocked during a cancellation | Aborted |
| A slow source follower | Complete within 10 s |
| A slow destination follower, three runs | The cutover waits 10.3 s |
