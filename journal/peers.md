# The comparison with MongoDB

The goal is a move five times as fast as MongoDB's `moveRange`. **With the files in memory it is met: the medians are 372 and 65 MB/s, or 5.7 times. With all six replicas
on one disk it is missed: 144 and 49 MB/s, or 2.95 times.**

## Method

One otherwise idle 32-core AMD EPYC virtual machine with one disk ran both systems alternately: MongoDB 8.3.7 from conda-forge, and commit
`0fffa6b` with default settings on `native`. Each pair of runs had new data from one seed: 2 GB of `blobs`, and 100 MB of other partitions per
group. Both sizes are below the benchmark's defaults, to save time. Both systems were restarted and evicted from the page cache after the load, and
every answer was checked against the same model.

```sh
go run -C benchmarks/mongodb . -seed "$SEED" -size-mb 2000 -other-size-mb 100 -warmup 10s -baseline 10s
bulkmover bench --seed "$SEED" --size 2GB --other-size 100MB --warmup 10s --baseline 10s --after 0s --settle-timeout 10s \
  --reads 1000 --writes 150 --moving-reads 1000 --moving-writes 150
```

MongoDB has one router, one configuration server and two shards of three replicas. Writes wait for a majority's journal. The collection moves
as consecutive ranges of 130 MB with default options, and the time ends when all three destination replicas have synced it.

These choices favour MongoDB: its caches are 4 GB each against 768 MiB; its reads use the default read concern, which is not linearizable; its ranges
are split before the clock starts; its source deletes nothing during the run; and only bulkmover also serves the clients of the linearizability check.
Its move is atomic for each range, not as a whole.

## Results on one disk

| Seed | System | MB/s | Read p99 ratio, source and destination | Write p99 ratio | Write gap, ms | Three-way copy, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | MongoDB | 48.6 | 16.6, 2.6 | 340, 369 | 2,718 | |
| 101 | bulkmover | 183.5 | 1.19, 1.25 | 1.58, 1.69 | 20 | 977 |
| 102 | MongoDB | 48.8 | 79.5, 1.6 | 323, 269 | 1,337 | |
| 102 | bulkmover | 119.5 | 1.13, 1.21 | 1.67, 1.62 | 21 | 1,187 |
| 103 | MongoDB | 51.1 | 4.3, 1.7 | 299, 338 | 1,641 | |
| 103 | bulkmover | 144.0 | 1.16, 1.18 | 1.63, 1.46 | 25 | 314 |

Baseline p99 was 3.2 to 3.7 ms for reads and 6.5 to 7.6 ms for writes on MongoDB, and 1.7 to 2.2 and 2.5 to 3.1 ms on bulkmover.

## Why the goal is missed there

bulkmover yields to the foreground, and MongoDB does not. Write latency was the most frequent limit in every run, and all six replicas' bulk
I/O shares one disk with their logs. Without traffic a move runs at 322 to 370 MB/s ([baseline.md](baseline.md)); MongoDB was not run without traffic.

## Results in memory

Commit `ef305bc` and MongoDB alternated with 3 GB, both with their files on tmpfs, so that replicas do not queue for one device. Warm-up and baseline were 8 s each.
The machine was slower for both systems during seed 212, where the baselines doubled or more. bulkmover's baselines were still falling (0.65 to 0.71 of the one before) for the other two seeds, which flatters its ratios.

| Seed | MongoDB, MB/s | Its highest ratio | bulkmover, MB/s | Its highest ratio | Three-way copy, MB/s |
| --- | --- | --- | --- | --- | --- |
| 211 | 71.7 | 45 | 372 | 1.08 | 4,006 |
| 212 | 47.5 | 11 | 214 | 0.78 | 4,136 |
| 213 | 64.8 | 56 | 420 | 1.30 | 3,889 |

A repeat on the disk with 4 GB gave no comparison. MongoDB's router closed the connection in both runs, probably because the disk was full. bulkmover ran at 96 and 135 MB/s there, beside copies of 419 and 375.

## Earlier runs, on other machines

- With the benchmark's full traffic, five times the above, MongoDB moved 7.5 MB/s and an earlier bulkmover 83 at a ratio of 2.05. That comparison was rejected:
  the traffic alone kept about 85% of the cores busy, and MongoDB's baseline p99 was already 0.2 s or more.
- A rehearsal at the lighter traffic gave 49.9 MB/s for MongoDB, with write ratios of 30 and 44 and a gap of 256 ms, and 170 MB/s for bulkmover at 1.83.
  So MongoDB's rate is steady and its stalls vary tenfold.
