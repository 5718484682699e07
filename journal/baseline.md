# The baseline version

Commit `43bd387`, tagged `baseline`, is the first version with every part of a move in place and tested on real processes. Later
versions are measured against it.

## Its figures

One 32-core AMD EPYC virtual machine with one disk under all nine nodes, `native`, 5 GB of `blobs`, 300 MB of other partitions per
group, and the benchmark's traffic on the moving partition and on both groups. A plain three-way direct-I/O copy ran at 309 MB/s.

```sh
bulkmover bench --size 5GB --other-size 300MB --warmup 3s --baseline 3s --after 1s --runs 3 -- --fixed-bulk-rate 2GB
```

| Run | MB/s | Cutover, ms | Write gap, ms | Destination p99 ratio, reads and writes |
| --- | --- | --- | --- | --- |
| 1 | 191 | 21.5 | 71 | 6.9, 13.2 |
| 2 | 261 | 12.9 | 71 | 4.9, 3.9 |
| 3 (other tests were running) | 115 | 11.6 | 334 | 4.7, 5.8 |

Every key matched the model afterwards and the history was linearizable. These runs have pacing off. With the default controller
the same move is much slower and varies widely; [pacing.md](pacing.md) has those runs.

Debian bookworm's dependency graph was imported, moved from group 1 to 2 and back, and had the same export each time, equal to the
sorted input (an earlier build of the same day):

| Partition | Records | Size | Import | Moves | Cutovers |
| --- | --- | --- | --- | --- | --- |
| packages | 63,642 | 51.1 MB | 0.97 s | 1.6 s, 1.4 s | 11 ms, 14 ms |
| depends | 283,347 | 10.6 MB | 0.84 s | 0.5 s, 0.5 s | 16 ms, 16 ms |

grpcurl, with reflection alone, wrote and read a key at each of 12 nodes.
