# Loading small records in random order

## The problem

Each write reads its key's previous record for the digest. In a load, that read searches every level for a key that does not exist.
Commit 4000748 loaded `graph` records at 6 to 12 MB/s, and the goal was three times that.

## Options

| Option | Result |
| --- | --- |
| Sorted batches, one iterator for absent keys, filters in the bottom level | 1.5 to 1.8 times the rate; see [foreground-cost.md](foreground-cost.md) |
| Defer the read to sorted batches | Not built, for the reasons in that entry |
| **A Bloom filter in memory over all keys of the store** (`partition/load_filter.go`) | Chosen. A store builds it by a scan, so it also works after a restart or a move. |

The measurements of the filter by itself, and of its constants, were lost before they were recorded. The figures below cover all changes together.

## Old against new

`bench --shape graph --size 3GB --other-size 0 --runs 0` writes 3,377 MB. One shared 32-core machine, files in memory, plaintext, each replica pinned
to four cores that other processes also used. The runs alternated in this order, with one generator binary.

| Nodes | Seed | Seconds | MB/s | CPU seconds of each replica | Load average at the end | Steal time |
| --- | --- | --- | --- | --- | --- | --- |
| 4000748 | 1 | 684 | 4.9 | 1,711, 1,698, 1,815 | 59 | 5% |
| 071b936 | 1 | 150 | 22.5 | 332, 356, 388 | 74 | 1% |
| 4000748 | 2 | 682 | 5.0 | 1,585, 1,687, 1,807 | 47 | 2% |
| 071b936 | 2 | 100 | 33.7 | 335, 311, 329 | 31 | 1% |
| 4000748 | 3 | 520 | 6.5 | 1,681, 1,720, 1,696 | 28 | 2% |
| 071b936 | 3 | 96 | 35.1 | 315, 309, 319 | 30 | 2% |

The rate is 4.5, 6.8 and 5.4 times as high, at a fifth of the CPU time. In one profile of the new code, compactions and flushes were 49%
of a replica, reads of previous records 17%, and building the filter 8%.

## 50 GB on separate machines

One load at 6b32556 with TLS, on three machines of 8 cores and 32 GiB without disk or network limits. Steal time was not retrieved.
It wrote 56.9 GB in 1,795 s, which is 32 MB/s and includes the overwrites and 2 GB of other partitions. The slowest minute ran at 18 MB/s, and
the rate near 50 GB was still about 30 MB/s. Afterwards the replicas' stores took 17.6 to 20.9 GiB, and their RSS was 6.7 to 7.4 GiB.

The group was in term 20 after 46 minutes, without an injected fault. Only the last three handovers were examined: all named steal time, and came within 33 s while the group was idle.

**That partition was never moved.** The time on those machines ran out, so 50 GB against 20 GB with 4 GiB of memory is unmeasured.
