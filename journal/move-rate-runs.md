# Move rate after the faster pacing reaction

Commit 0fa7020 includes b80fe12 and 6ffb1f6, which advance the next comparison when latency jumps ([pacing.md](pacing.md)). These runs show no gain from that change.

All runs had default settings, TLS and every answer check, and every answer was correct. Each data node had four cores of its own 8-core virtual machine, with the disk capped at
250 MiB/s and the network at 2.5 Gbit/s. A ratio is the worst of reads and writes over all groups. Steal time is the range over the machines, as a share of busy CPU time during the moves.

## One move of 16 GB of `blobs`

```sh
bulkmover bench --endpoints HOST:PORT --profile reference --size 16GB --other-size 1GB --runs 5 \
  --warmup 15s --baseline 15s --after 10s --cleanup-timeout 0s
```

| Commit | MB/s | Destination ratio | Source ratio | Write gap, ms | Steal time, % |
| --- | --- | --- | --- | --- | --- |
| 0fa7020 | 145 | **2.31** | 1.74 | 71 | 11-58 |

The run misses both goals, 220 MB/s and a ratio of 2, so its score is 0. The destination's read p99 rose from 8.4 to 19.3 ms, and one destination node's read latency was the
reported limit for 58% of the move. Its machines had 11-33% steal time, and it handed over its leadership twice for that cause. No request failed. No profile was taken.

**Only one of the five planned runs took place,** and neither the plain streams nor `mixed` ran:

1. The second run's move was refused: it needed 18 GB, and a node had 3.1 GB. The source keeps its copy until the destination has read the partition back, which took 7 minutes
   at 40 MiB/s. With `--cleanup-timeout 0s` the benchmark does not wait for that. Repeated runs need space for two copies, or a `--cleanup-timeout` longer than the read-back.
2. My script was then to wipe the cluster and reload it for each run. Four data nodes restarted while their port was still in use, and exited; two never restarted. The script
   waited for them without a timeout, and I saw it only when the time for the machines had ended.

## Eight moves of 2 GB among four groups

The commits alternated on the same 13 machines and data, with the client of 0fa7020. Every node restarted before each run, after the previous read-back had ended. The page cache stayed warm.

```sh
bulkmover bench --endpoints HOST:PORT --profile reference --groups 4 --moves 8 --size 2GB --other-size 1GB --seed 7 --keep-data \
  --warmup 10s --baseline 10s --after 5s --cleanup-timeout 0s --settle-timeout 30s
```

| Order | Commit | MB/s of each move | Slowest | Destination ratio | Source ratio | Write gap, ms | Steal time, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 071b936 | 57, 53, 43, 57, 53, 55, 44, 55 | 43 | 1.63 | 1.64 | 55 | 2-27 |
| 2 | 0fa7020 | 48, 49, 69, 46, 47, 60, 45, 48 | 45 | **2.01** | 1.97 | 63 | 6-47 |
| 3 | 071b936 | 60, 45, 51, 74, 46, 68, 48, 68 | 45 | **2.32** | **2.30** | 61 | 2-50 |
| 4 | 0fa7020 | 60, 51, 50, 44, 52, 54, 58, 44 | 44 | 1.79 | 1.82 | 42 | 3-54 |
| 5 | 071b936 | 57, 60, 48, 51, 60, 58, 46, 50 | 46 | 1.98 | 1.98 | 53 | 4-36 |
| 6 | 0fa7020 | 46, 59, 56, 68, 81, 54, 74, 49 | 46 | **13.72** | **11.56** | 105 | 5-26 |

The slowest move has a median of 45 MB/s on both commits. Commit 071b936 kept the limit in two runs of three, and 0fa7020 in one. No request failed. Stored files were still
changing after the load when run 1 began. The case that prompted the change, a cold page cache with refused reads, was not repeated.

In run 6, group 2 received its two partitions after 34 and 37 s, but gave up its own only after 41 and 43 s. In between it served up to four moving partitions instead of two. Its worst
second was the 42nd, at a ratio of 56, as was that of the partitions it had received. So the order of the cutovers probably overloaded it with foreground requests, which a lower bulk
rate would only prolong. This is an inference from the timing, without a profile. The next experiment is to delay a cutover into a group until that group's outgoing moves are ready too.

## The figures that these replace

Both had an earlier pacing controller and a read-back limit of 96 MiB/s, on other machines.

| Data | MB/s | Destination ratio | Source ratio | Write gap, ms | Highest steal time, % |
| --- | --- | --- | --- | --- | --- |
| 16 GB of `blobs` | 94, 143, 120 | 1.68, 1.54, 1.53 | 1.33, 1.97, 1.37 | 63, 74, 56 | 35, 11, 12 |
| Eight moves of 2 GB, the slowest | 42, 50, 49 | **293, 35**, 1.68 | **467, 35**, 1.78 | 1,095, 106, 69 | 18, 16, 32 |
