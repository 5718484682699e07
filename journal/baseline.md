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

## Against commit `9960ee1`

The two ran alternately with default settings and the full traffic, on an otherwise idle machine of the same kind. The series was cut short after three of six
runs, with 2 GB instead of 5 and no period after the move. It is too short to give a gain.

```sh
bulkmover bench --size 2GB --other-size 100MB --warmup 3s --baseline 5s --after 0s --settle-timeout 4s --keep-data --seed "$SEED"
```

| Version | MB/s | Three-way copy | Highest p99 ratio | Write gap, ms | Written per stored byte | Highest added RSS, MiB: source, destination |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 95.5 | 615 | 2.59 | 25 | 1.11 | 633, 171 |
| `9960ee1` | 127.4 | 852 | 1.59 | 19 | 1.04 | 772, 182 |
| `baseline`, moving back while the host withheld CPU time | 39.8 | 677 | 4.35 | 47 | 1.16 | 773, 393 |

Only the newer version kept p99 within twice the baseline. It reached 15% of the copy's rate against a goal of 75%, limited by the destination's
write latency in 57 of 63 samples. The copy is of 1 GB and itself ranges from 314 to 1,187 MB/s on these machines.

## Against commit `dea46b8`

Three alternating rounds had new data for every move, in memory, with the full traffic. "Withheld" is the time for which the round's 32 processors waited for the host.

```sh
bulkmover bench --dir /dev/shm --other-size 200MB --settle-timeout 3s --warmup 6s --baseline 5s --after 1s --runs 1 --profile "$PROFILE" --size "$SIZE"
```

| Version | Withheld, s | `reference`, 5 GB: MB/s (highest ratio) | `native`, 2 GB |
| --- | --- | --- | --- |
| `baseline` | 116 | 126 (1.86) | 239 (1.86) |
| `dea46b8` | 688 | 165 (3.26) | 51 (1.71) |
| `baseline` | 785 | 73 (2.94) | 330 (2.70) |
| `dea46b8` | 361 | 130 (1.65) | 310 (1.31) |
| `baseline` | 152 | 121 (1.57) | 120 (1.47) |
| `dea46b8` | 11 | 220 (1.67) | 311 (1.31) |

The medians rise 1.36 times on `reference`, where the ranges do not overlap. On `native` they rise 1.3 times, within the noise.

## Against commits `9ce3852` and `177d113`

Each series alternated with `baseline` on a machine of its own, with new data for every move.

```sh
bulkmover bench --dir /dev/shm --size 5GB --other-size 500MB --warmup 8s --baseline 6s --after 3s --settle-timeout 5s --runs 1 --profile "$PROFILE"
```

| Version | `reference`, MB/s | `native` | `reference`, `mixed` | `native`, overwritten at 30 MB/s |
| --- | --- | --- | --- | --- |
| `baseline` | 134, 163, 157 | 176, 193, 247 | | |
| `9ce3852` | 217, 216, 214 | 488, 532, 237 | 211, 207, 199 | 136, 216, 115 |
| `baseline` | 143, 147, 125 | 335, 302, 242 | | |
| `177d113` | 209, 216, 222 | 276, 544, 339 | 189, 172, 208 | 57, 83, 36 |

The last column suggested a regression, so those two commits then alternated on that workload. `9ce3852` exceeded the run's limit of 190 s, loading included, and then reached 262 and 232 MB/s.
`177d113` reached 143, 144 and 112. **A regression is not excluded**, and the run that did not end left no output. The commits between the two are the write limit, the followers' flush
for their leader and the rules for slow replicas. None was timed by itself.
Four more runs of `9ce3852` gave 25 to 443 MB/s ([omitted-writes.md](omitted-writes.md)), so that difference was within its own range.

`045a6f8` then alternated with the baseline, 5 GB of `blobs`. Its other figures are in [docs/performance.md](../docs/performance.md).

| Profile | Baseline, MB/s | Its steal time, core-seconds | `045a6f8`, MB/s | Its steal time |
| --- | --- | --- | --- | --- |
| `reference` | 102, 132, 172 | 974, 38, 1 | 211, 213, 210 | 61, 46, 44 |
| `native` | 188, 136, 360 | 544, 76, 9 | 470, 604, 403 | 173, 7, 31 |

On `reference` again, `61b3dcd` gave 221, 217 and 213 MB/s, against the baseline's 121, 168 and 145.

## Without traffic

Commit `e724986` with the nodes' `GOMAXPROCS` tuning, 5 GB of `blobs`; the three-way copy ran at 582 MB/s.

```sh
bulkmover bench --idle --other-size 0 --runs 3 --warmup 0s --baseline 2s --after 10s
```

| Run | MB/s | Written per stored byte: destination, source | Log bytes per bulk byte |
| --- | --- | --- | --- |
| 1 | 370 | 1.00, 0.00 | 0.0000062 |
| 2 | 340 | 1.00, 0.00 | 0.0000054 |
| 3 | 322 | 1.00, 0.00 | 0.0000054 |

## The source's memory

The first of those runs added 718 to 863 MiB to each source node, against a goal of 512. Wrong guess: the garbage collector's headroom on top of the
export buffers. A smaller headroom did not help, and a trace of a smaller move showed a Go heap of 141 MB. Exports read through the block cache, which is empty after
a restart and may grow to 768 MiB. In the four runs that report it, the cache was 102 to 575 MiB of a source node's growth, and the rest 158 to 348 MiB.
Exports now bypass the cache; see [export-speed.md](export-speed.md).
