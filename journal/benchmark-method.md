# A benchmark that can judge a move

## The problem

Three things kept the benchmark from telling a good pacing change from a bad one:

- One machine's disk stalls by itself after about 14 GB, so the files have to be in memory. There the profile charged no read, because it
  charged what the kernel had fetched from a device.
- On shared hosts a group's p99 drifts tenfold without a move, so a baseline from before the move judges the host.
- Comparing two binaries took two commands, minutes apart.

All figures below are from four cores of a 32-core virtual machine whose load average was 20 to 120. They show that the mechanisms work, and are no results of the store.

## Reads of files in memory

| Option | Verdict |
| --- | --- |
| Charge every byte read | Rejected. A follower that forwards a buffered file, or reads a block twice, would pay for what a kernel caches |
| A loop device with a cgroup's limits | Rejected. It needs root |
| A model of the page cache in the node | Chosen: a bitmap per 256 KiB, with least-recently-used eviction |

The model is empty when a node starts. Emptying it in a running node would need a new field of the fault file, which older binaries refuse, so the benchmark restarts the nodes
before every run. That also gives every run the same caches, and a rate that a node only remembers in memory no longer helps a later run.

A prefetch queues its read without waiting, and a read of a page that is still loading waits for it. The model has no implicit readahead, and no latency
beyond the queue. Four readers of 256 KiB blocks reached 1,900 of the `fast` profile's 2,000 MB/s.

## The link at 10 Gbit/s

A connection could queue 256 KiB, which is 0.2 ms at that rate and little more than a late wake-up. The limit is now 0.8 ms of the link, as at 2.5 Gbit/s.
One connection reaches 1,249 of 1,250 MB/s. The median round trip is 0.6 to 0.7 ms for a nominal 0.5.

| Segment | CPU s/GB of both ends, three alternating runs | Without a profile |
| --- | --- | --- |
| 64 KiB | 1.30, 1.15, 1.31 | 0.59, 0.59, 0.62 |
| 256 KiB, chosen for `fast` | 0.83, 0.89, 0.80 | 0.49, 0.49, 0.53 |

So the emulation still adds about 0.3 s/GB, which a node's CPU s/GB includes. Judge the CPU goals on `native` or on separate machines.

## Variants

The first plan was one data set for all binaries. But a cluster that a new binary forms cannot be opened by e38d108, and one that e38d108 forms runs
the new binary without its new features. Each binary therefore loads its own. The emulation is part of a node's binary, so a script builds an old commit with the present one.

## The paired ratio

The suspension is an operator's pause, which every release has, on any cluster. A fault file would reach only local nodes, and a blocked link would stop the foreground too.
A phase counts from 0.7 s after the cluster acknowledges the pause or the resumption. The first pause comes after 3 s and not 9, because a 5 GB move on `fast` may last only 6 s.

One run each, `reference`, 600 MB of `blobs`, a fifth of the usual traffic:

| Nodes | MB/s | Baseline p99 | Noise ratio | Move ratio | Paired ratio |
| --- | --- | --- | --- | --- | --- |
| e38d108 | 20 | 24 to 27 ms | 1.62 | 1.17 | 1.56 |
| `--fixed-bulk-rate 10GB/s` | 176 | 5 ms | 1.06 | 6.42 | 13.0 |

In the first row a busy machine inflated the baseline, and the move ratio hid the move's cost. The second shows that an unpaced move harms the foreground: its score is 0.

## Stalls

`SIGSTOP` needs no privilege and works on any binary. A cgroup's quota stalls a process only when it is busy, and a host stalls it regardless. The differences from real steal time: all
of a node's threads stop together, and the kernel reports no steal time to it. The distributions (a log-normal stall of 4 ms; a log-uniform share that is drawn again about every 8 s)
cover the range that shared hosts showed, 3 to 70%. They are not fitted to a trace.

## Overload

The overload has its own process, because in the neighbors' process its goroutines would delay their requests before they are sent. Imports and batches rewrite the loaded
records, so that the model checks the partition and its size stays bounded. An import of new keys is cheaper than that.

## Where a run's time goes

The run of e38d108 above took 125 s: 18 s of waiting for compactions, 12 s of traffic before the move, 31 s of move, 27 s until the clean-up had ended, and 37 s of checks. The last two
wait for the cluster's paced read-back and rescan. `--cleanup-timeout 0` omits the first; the checks cannot be turned off.

## Not done

- The roofline on separate machines is the profile's limit, and not the rate at which plain streams double the p99.
- The kernel counts no bytes written to files in memory, so write amplification needs a real disk.
- The runs of one command share their data; only their traffic is new. New data for each run takes one command for each.
