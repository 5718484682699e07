# Soak test

## Setup

A draft of `scripts/soak.sh`, with the same load, ran for 122 minutes on commit b1a9c59, built without cgo. Seven virtual machines with 4 cores each used mutual TLS:
one for the control group and the clients, and one for each data node of two groups. Their network is a user-space tunnel that takes up to a core.

Two partitions of 3 GB of `blobs` moved back and forth at once, each time in full. Each got 1,000 reads/s and 250 writes/s, and a recorded history.
**The nodes ran with `--fixed-bulk-rate 500MB`**, because that commit's pacing controller was too slow for 1 TB in two hours. The run therefore
says nothing about the controller or the p99 limit. One move was paused for 13 s in the third minute, to put the two partitions out of phase.

## Results

No move aborted, and none of the 18 million reads and writes failed. Every answer matched the model, and both histories (1.6 million operations) are
linearizable. At the end every key matched, and so did a rescan of each replica.

454 completed moves, 1364 GB in 7358 s, 185 MB/s. Pairs are median / maximum.

| From second | Moves | GB | RSS, MB | Descriptors | Disk, MB | Write gap at cutovers, ms | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 36 | 108 | 1283 / 1557 | 280 / 358 | 5296 / 6718 | 92 / 130 | 188 |
| 600 | 39 | 117 | 1272 / 1547 | 275 / 351 | 5213 / 6465 | 98 / 156 | 156 |
| 1200 | 31 | 93 | 1311 / 1544 | 287 / 356 | 5562 / 6421 | 92 / 200 | 200 |
| 1800 | 34 | 102 | 1343 / 1547 | 294 / 510 | 5858 / 11851 | 97 / 152 | 195 |
| 2400 | 34 | 102 | 1376 / 1545 | 316 / 547 | 6110 / 12260 | 106 / 173 | 201 |
| 3000 | 40 | 120 | 1283 / 1530 | 267 / 346 | 5148 / 6679 | 92 / 216 | 223 |
| 3600 | 40 | 120 | 1270 / 1530 | 264 / 343 | 5070 / 6371 | 94 / 140 | 140 |
| 4200 | 41 | 123 | 1300 / 1544 | 263 / 344 | 5083 / 6236 | 102 / 136 | 193 |
| 4800 | 40 | 120 | 1292 / 1549 | 270 / 347 | 5361 / 6671 | 96 / 168 | 232 |
| 5400 | 44 | 132 | 1267 / 1539 | 265 / 339 | 5207 / 6835 | 92 / 147 | 156 |
| 6000 | 37 | 111 | 1341 / 1559 | 286 / 350 | 5829 / 6818 | 97 / 165 | 191 |
| 6600 | 31 | 93 | 1320 / 1544 | 277 / 351 | 5349 / 6458 | 133 / 525 | 525 |
| 7200 | 7 | 21 | 1339 / 1533 | 268 / 351 | 5036 / 6426 | 184 / 221 | 291 |

The resources are samples of the six data nodes, every 5 s. A gap is the time between two acknowledged writes of a history, which has about 60 a second at random
times, so it overstates the freeze. The nodes' own figure, from freeze to activation, has a median of 51 ms and a maximum of 245 ms.

- **Peak RSS, descriptors and disk use are flat.** Between the first and the fourth half hour, the nodes' mean RSS changed by -37 to +123 MB. It rose in every half hour on two of them, so a
  slow leak is not excluded. Control nodes stayed at 50 to 58 MB, and their disk use rose from 0.3 to 1.0 MB.
- **The write gap is flat for 110 minutes, and then doubles.** The read p99 of one history rose with it, from about 50 ms to 107 and 119 ms, and moves slowed, while no sampled
  resource grew. Slower hosts are the likely cause, but CPU and steal time were not sampled, so that is not shown.
- **One machine was lost** near second 2,300, unplanned and for an unknown reason, with its disk and its earlier samples. Moves continued, and group 2 kept its old copies
  meanwhile, which is the peak of 12 GB. The node restarted with an empty disk at second 2,525 and repaired itself. The other eight processes ran throughout, with no election.
- **There were 132 repairs**, spread over all data nodes. A move runs at a majority's speed, and the third replica often fell behind it.

## Unexplained

In the trial before the run, a load of 50 MB/s and a move entered one group at once. One follower restored dozens of snapshots, and its catalog then stayed behind for up to 115 s before it caught
up by itself. Its leader's machine retransmitted 40 times as many TCP segments as most others. The repeated snapshots match a fault that
[upstream-assumptions.md](upstream-assumptions.md) has since fixed; the stall was not reproduced.
