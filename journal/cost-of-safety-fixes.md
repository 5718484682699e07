# The cost of the safety fixes to a move

The fixes from commit bfa0e97 to f8db1ef were measured together, not one by one. The two commits ran alternately on a quiet machine of 32
cores, with the command of [a move on one machine](../docs/performance.md#a-move-on-one-machine).

| Commit | MB/s | Bytes written per stored byte | Destination's baseline p99 of writes, ms | Destination ratio | Write gap, ms |
| --- | --- | --- | --- | --- | --- |
| bfa0e97 | 153, 157, 160 | 1.02 to 1.03 | 8.3, 7.2, 7.3 | 2.46, 3.98, 2.52 | 40, 45, 41 |
| f8db1ef | 165, 151, 159 | 1.02 | 7.6, 7.3, 8.8 | 3.81, 2.95, 3.39 | 43, 44, 46 |

Every difference is within the spread of the runs. The whole benchmark took 111 to 115 s instead of 98 to 106 s, probably because
`partition verify` now reads a partition twice. These moves deferred their compactions, so they do not show the cost of ingesting without
splitting tables on a nearly full disk.

## The fixes for cluster version 6

These were measured together too. Of them, [the receivers' check of each chunk](bug-unchecked-chunks.md) adds work to a move. The commits ran alternately on a quiet machine of 32 cores, with at most 2% steal time,
and every answer was right.

```sh
bulkmover bench --profile reference --shape blobs --size 3GB --other-size 500MB --baseline 8s --after 5s --dir /dev/shm
```

| Commit | MB/s | Worst ratio | Worst ratio of the 5 s windows' 95th percentiles | Write gap, ms |
| --- | --- | --- | --- | --- |
| bc57c64a | 203, 204, 214 | 1.74, 1.44, 1.52 | 2.18, 1.51, 1.58 | 45, 39, 40 |
| 6d987e38 | 223, 213, 225 | 1.42, 1.47, 1.45 | 1.49, 1.63, 1.49 | 34, 31, 37 |

No cost shows where the disk is the limit. Why the later commit is faster was not traced. With small records, the check takes more CPU time:

```sh
bulkmover bench --profile reference --shape edges --size 1GB --other-size 100MB --warmup 3s --baseline 4s --after 0s \
  --settle-timeout 4s --cleanup-timeout 0s --dir /dev/shm
```

| Commit | MB/s | Worst ratio | Write gap, ms |
| --- | --- | --- | --- |
| bc57c64a | 229, 257, 223 | 1.54, 1.71, 1.74 | 31, 35, 38 |
| 7e89567c | 179, 210, 199 | 1.89, **2.60**, 1.72 | 37, 40, 33 |

The median rate fell by 13%, and one run exceeded 2x. The check is the probable cause, but was not measured by itself. It stays, because it is what makes a move byte-identical.
Shared moves and the `fast` profile were not compared.
