# Soak test

## Setup

`scripts/soak.sh run --size 2GB --duration 2h4m` ran on commit 7f33853, built with cgo, with default node settings and mutual TLS. Later changes to pacing and
catch-up were not soaked. Six virtual machines with 6 cores each ran two data nodes, of four groups in all. A seventh ran the control group and the clients.
Their network is a user-space tunnel that takes about a core.

Four partitions of 2 GB of `blobs` moved back and forth at once, two within each pair of groups, each time in full. Each got 1,000 reads/s and 250 writes/s, and a recorded history.

A first attempt with two groups was stopped after five minutes, at 112 MB/s, too slow for 1 TB in two hours. A group has one bulk rate, so more partitions would have shared it.

## Results

No move aborted, no node restarted, no leader changed, and none of the 37 million reads and writes failed. Every answer matched the model, and the four histories
(3.5 million operations) are linearizable. At the end every key matched, and so did a rescan of each replica.

722 completed moves, 1448 GB in 7513 s, 193 MB/s. Pairs are median / maximum.

| From second | Moves | GB | RSS, MB | Go heap, MB | Goroutines | Descriptors | Disk, MB | Steal, % | Write gap at cutovers, ms | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 46 | 92 | 1147 / 1415 | 228 / 474 | 734 / 983 | 235 / 425 | 3890 / 5308 | 1 / 18 | 82 / 129 | 141 |
| 600 | 57 | 114 | 1157 / 1355 | 238 / 435 | 736 / 1030 | 221 / 275 | 4044 / 4532 | 2 / 24 | 86 / 145 | 146 |
| 1200 | 60 | 120 | 1139 / 1334 | 227 / 448 | 739 / 1038 | 212 / 279 | 3746 / 4582 | 2 / 20 | 84 / 142 | 278 |
| 1800 | 58 | 116 | 1156 / 1380 | 243 / 482 | 723 / 998 | 213 / 265 | 3988 / 4663 | 4 / 33 | 89 / 139 | 168 |
| 2400 | 57 | 114 | 1159 / 1362 | 242 / 432 | 720 / 1015 | 217 / 266 | 4170 / 4595 | 3 / 21 | 82 / 181 | 259 |
| 3000 | 56 | 112 | 1170 / 1384 | 254 / 466 | 726 / 1027 | 216 / 264 | 4146 / 4918 | 2 / 24 | 88 / 148 | 211 |
| 3600 | 58 | 116 | 1142 / 1331 | 231 / 409 | 722 / 1046 | 206 / 264 | 3748 / 4820 | 2 / 25 | 87 / 214 | 434 |
| 4200 | 61 | 122 | 1155 / 1372 | 237 / 471 | 722 / 1042 | 205 / 272 | 3699 / 4601 | 2 / 24 | 88 / 179 | 179 |
| 4800 | 56 | 112 | 1154 / 1373 | 234 / 473 | 723 / 1049 | 212 / 268 | 3918 / 4849 | 2 / 26 | 83 / 502 | 502 |
| 5400 | 61 | 122 | 1136 / 1354 | 229 / 454 | 722 / 1055 | 203 / 263 | 3661 / 4652 | 2 / 32 | 88 / 206 | 206 |
| 6000 | 56 | 112 | 1139 / 1334 | 231 / 453 | 725 / 1051 | 205 / 265 | 3754 / 4656 | 2 / 26 | 83 / 146 | 592 |
| 6600 | 64 | 129 | 1170 / 1339 | 248 / 454 | 720 / 1042 | 213 / 263 | 4127 / 4726 | 2 / 39 | 82 / 127 | 155 |
| 7200 | 32 | 64 | 1179 / 1387 | 256 / 482 | 723 / 1048 | 215 / 266 | 4222 / 4715 | 2 / 26 | 88 / 130 | 296 |

The resources are samples of the twelve data nodes, every 5 s. A gap is the time between two acknowledged writes of a history, which has about 65 a second at random
times, so it overstates the freeze. The nodes' own figure, from freeze to activation, has a median of 48 ms and a maximum of 199 ms.

- **RSS is flat.** After the first ten minutes, the slopes of the nodes' linear fits are -16 to +24 MB per hour, with a mean of +2. Control nodes kept means of 52 to 65 MB.
- **Descriptors, disk use and the median write gap are flat.**
- **Goroutines rose on two leaders,** by 40 and 46 between the means of the first and last half hour. Idle request workers, of which a pool keeps up to 256, are the
  likely cause: one profile of such a leader had 140.
- **Nine gaps exceeded 300 ms,** up to 592 ms, all between seconds 4,000 and 6,400. None is a cutover: the 502 ms in that column ended 2.9 s after a cutover of 24 ms.
  Their cause is unknown. The data machines' steal time was at most 12% then, and their mean disk write time was normal.
- **There were 382 repairs.** A move runs at a majority's speed, and the third replica often fell behind it.
- **The clients' p99 was 30 to 33 ms** for reads and writes. The run has no period without moves, so it does not test the p99 limit.

## An earlier run

Commit b1a9c59 ran for 122 minutes on two groups of 4-core machines, with `--fixed-bulk-rate 500MB`, because its pacing controller was too slow. Its 454 moves carried
1,364 GB, with no abort, failed request or wrong answer.

- Its median write gap was 92 to 106 ms for 110 minutes, and then rose to 184 ms. Mean RSS rose in every half hour on two nodes. The script now samples
  steal time and the Go runtime to attribute such changes. Neither recurred, so their causes remain unknown.
- One machine was lost with its disk, unplanned. Moves continued, and a group kept its old copies meanwhile, which doubled its disk use. The node
  restarted with an empty disk about four minutes later and repaired itself.
- In the trial before it, one follower restored dozens of snapshots, and its catalog then stayed behind for up to 115 s. The repeated snapshots match a fault that
  [upstream-assumptions.md](upstream-assumptions.md) has since fixed; the stall was not reproduced.
