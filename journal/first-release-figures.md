# Figures of the first release

These stood in docs/performance.md for commit 4000748.

## A move on separate machines

Each data node had an 8-core AMD EPYC virtual machine on a shared host, and was confined to four cores; the network, a user-space tunnel, used the others. From outside the
process, its disk was capped at 250 MiB/s and its network at 2.5 Gbit/s, with 2 ms added to a round trip of 2 to 4 ms. TLS and transparent huge pages were on. The disks
admit about 25 GB of `edges`, with 200 MB of other partitions per group.

```sh
bulkmover bench --endpoints HOST:PORT --profile reference --size 20GB --other-size 200MB --warmup 20s --baseline 20s --after 60s
```

| Data | MB/s | Roofline | Destination ratio | Source ratio | Worst ratio in the minute after | Write gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 20 GB of `blobs` | 115, 86, 80 | 261 | 1.37, **2.68**, 1.58 | 1.85, 1.27, 1.88 | 1.44, **10.0, 10.3** | 78, 76, 64 |
| 25 GB of `edges` | 122, 179, 83 | 397 | 1.16, 1.86, **3.06** | **2.14**, 1.14, 1.40 | 0.79, 1.39, 1.60 | 126, 142, 70 |

Baseline p99 was 11 to 30 ms, and pacing sets these rates, not the disk. **Three of the six runs exceed the p99 limit.** In the two that do so on the destination, its leader's steal time rose
from 1% to over 25% after the baseline; with `edges`, that leader also fell behind and was repaired. The ratios of 10 are the source's, for the 40 s in which it deleted its copy.
These runs predate the deferral of compactions. With it, three moves of 4 GB ran at 61, 64 and 99 MB/s, with destination ratios of 1.65, 1.09 and 1.14 ([journal/promises.md](promises.md)).

At the median of 86 MB/s, **a 2 TB move would take 6.5 hours**, and at the 217 MB/s below, 2.6 hours. This projection assumes the same
traffic, a rate that does not fall with size, and 2.2 TB free on each destination node. The largest move measured is 28 GB.

## A move on one machine

Nine nodes shared a 32-core AMD EPYC virtual machine. Their files were in memory, so that each node's only disk was its profile's. Disk reads are then not limited.
The first five rows had new data for every run. The others predate the deferral of compactions, and moved their data back and forth; their `edges` runs shared the machine with other jobs.

```sh
bulkmover bench --profile reference --size 5GB --other-size 500MB --dir /dev/shm --warmup 8s --baseline 6s --after 3s --runs 1
```

| Profile and data | MB/s | Roofline | Destination ratio | Source ratio | Write gap, ms |
| --- | --- | --- | --- | --- | --- |
| `reference`, `blobs` | 221, 217, 213 | 261 | 1.57, 1.56, 1.57 | 1.60, 1.62, 1.57 | 32, 30, 32 |
| `reference`, `edges` | 272, 261, 183 | 397 | 1.49, 1.51, 1.90 | 1.48, 1.52, 1.91 | 30, 38, 40 |
| `reference`, `mixed` | 199, 191, 213 | 261 | 1.61, 1.56, 1.58 | 1.50, 1.48, 1.43 | 44, 37, 35 |
| `native`, `blobs` | 470, 604, 403 | 4,800 | 1.35, 1.57, 1.49 | 1.42, 1.61, 1.56 | 20, 15, 21 |
| `native`, overwritten at 30 MB/s | 98, 205, 146 | 4,100 | 1.77, 1.19, 1.08 | **2.99**, 1.27, 1.46 | 107, 91, 31 |
| `slow`, `blobs` | 70, 65, 66 | 124 | 1.60, 1.56, 1.59 | 1.55, 1.55, 1.60 | 110, 111, 107 |
| `slow`, `edges` | 91, 66, 64 | 189 | 1.52, 1.85, 1.81 | 1.77, **2.19, 2.23** | 106, 105, 113 |
| `slow`, `mixed` | 63, 71, 65 | 124 | 1.73, 1.81, 1.67 | 1.48, 1.37, 1.67 | 120, 130, 113 |
| `native`, `edges` | 303, 230, 276 | 6,000 | 1.71, 1.40, 1.02 | 1.51, 1.52, 1.05 | 13, 19, 21 |
| `native`, `mixed` | 177, 203, 233 | 5,600 | 1.18, 1.14, 1.29 | 1.18, 1.11, 1.38 | 24, 26, 19 |
| `reference`, `blobs`, pacing off | 253, 252, 253 | 261 | **3.07, 3.65, 2.86** | **3.77, 3.62, 3.31** | 47, 31, 38 |
| `reference`, `blobs`, a follower down for 10 s | 135, 143, 138, with its repair | 261 | 1.58, 1.63, 1.63; in the repair 1.42, 1.40, 1.10 | 1.45, 1.42, 1.41 | 41, 40, 39 |
| `reference`, one set of 6 GB of `blobs`, fivefold jump of traffic | 176, 181, 177 | 261 | 1.31, 1.64, 1.81 | 1.51, 1.50, 1.55 | 40, 36, 35 |

The jump stopped each move within 1 s; it resumed at a lower rate, and returned to its earlier one after the jump. Single 5 s windows do exceed the limit: the destination's
95th percentile was up to 1.97 in earlier runs of the first three rows, and 2.87 on `slow`.

On `reference` the destination's baseline p99 is 6 to 7 ms on an idle machine, and its write latency limits the move. On `slow` a leader's two cores limit it. Under
overwrites, the source's latency mostly does, and the rate varies widely. On separate machines with 250 MiB/s disks, such a move of 2 GB took 37 s, also with the
destination's leader killed, and 41 s with the source's leader killed. On one busy machine, with a source follower also under repair, 1 GB took 85 and 93 s.

Without traffic, moves of 2 and 12 GB added at most 115 and 170 MiB to a node's RSS, and 0.000006 log bytes per byte. Under traffic, the block cache also fills.

With all nine nodes on one real disk, `reference` moves of 5 GB of `blobs` ran at 129 and 123 MB/s, at ratios up to 1.32. On a busier machine, five moves of 4 GB ran at **38 to 84 MB/s**.
Destination nodes wrote 1.09 to 1.20 bytes per stored byte of `blobs` through the minute after, and 1.00 without traffic.

The `baseline` commit ran alternately with the `blobs` rows above: 121, 168 and 145 MB/s on `reference`, and 188, 136 and 360 MB/s on `native`, where its first run lost much CPU time to the host.
The median gain is 1.5 times on `reference`. On `native` it is 2.5 times, but an earlier comparison was within the noise ([journal/baseline.md](baseline.md)).

**Eight moves of 3 GB, two out of and two into each of four groups.** Twelve machines had the `reference` traffic and the cores and caps above, without added delay.

| Run | MB/s per move | Highest destination ratio | Highest source ratio | Longest write gap, ms |
| --- | --- | --- | --- | --- |
| 1 | 19-43 | 1.74 | 1.49 | 157 |
| 2 | 21-65 | 1.92 | 1.67 | 103 |
| 3 | 27-45 | 1.85 | 1.81 | 66 |

These moves stay within the p99 limit, but **miss their goal of 90 MB/s each**. The tunnel's latency rises with any traffic, so that a ratio of 2 would permit about 60 MB/s.
