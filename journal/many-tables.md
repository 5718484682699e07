# A store of 65,536 tables

## The problem

A 2 TB partition has 65,536 tables of 32 MiB, and a `Get` cost four times as much at that count. Pebble keeps a descriptor for each entry of its table
cache, so the cache had about 3,000 entries, and most reads first read a table's footer.

The cache now gets a 32nd of the memory limit, and descriptors come from a pool (`partition/descriptors.go`). Index blocks of 8 KiB cut the cost of an index
miss to a third, according to commit 240bd60; the runs behind that figure were lost before they were recorded.

## A move and ten minutes of traffic

Commit 071b936, one run for each size. Both clusters ran at once on one disk of a shared 32-core machine, with a load average of 33 to 104 and 3 to 4% of steal time. Nodes had `GOMAXPROCS=4`,
`--memory-limit 4GiB` and `--chunk-size 16KiB`. An idle move made one table of each chunk of a `graph` partition, and its replicas were restarted.
The partition then moved back under 5,750 requests/s of `graph` traffic, which includes deletions, and was served for ten minutes.

| | 7,088 tables | 70,831 tables |
| --- | --- | --- |
| Logical MB | 123 | 1,242 |
| The idle move that built them, MB/s | 2.4 | 2.6 |
| The move under traffic, MB/s | 2.5 | 3.4 |
| Cutover and write gap, ms | 20, 196 | 43, 227 |
| Slowest request, the ten minutes included, ms | 242 | 281 |
| Failed requests, wrong answers | 0, 0 | 0, 0 |
| Read and write p99 ratio, destination | 1.63, 1.49 | **2.83, 2.85** |
| The same, source | 1.25, 1.24 | **2.64, 2.58** |
| Peak RSS of any node, MiB | 652 | 1,935 |
| Peak block cache, MiB | 145 | 1,208 |
| From the start of a node until `/readyz`, s | 0.35, 0.31, 0.35 | 1.33, 1.24, 1.62 |
| From SIGTERM until its exit, s | 0.34, 0.33, 0.03 | 0.40, 0.36, 0.04 |
| Tables at the destination after the ten minutes | 12 | 25,600 to 26,700 |

- The rates are those of tiny chunks, about 140 to 200 a second. They show that the cost of a chunk does not grow with the table count, and nothing about bandwidth or large indexes.
- The larger run scores 0 for its p99 ratios. The machine's load average rose from about 50 to over 70 during that move, and the run cannot separate the two causes.
- **The ten minutes did not have 65,536 tables.** Under traffic the destination stayed below 2,300 tables for the first 230 s of the copy, presumably because
  compactions merged the small tables. Only the source served at the full count, for the 395 s of the baselines and the move.

## The table cache by itself

`BenchmarkManyTables` at fa4f1fc, files in memory, µs for each `Get`. The three runs of a cell were consecutive, and the last cell ran in a separate process.

| Tables | Block cache | 2,800 cached tables | All tables cached |
| --- | --- | --- | --- |
| 100 | 64 MiB | 2.7, 2.3, 2.4 | 2.4, 2.4, 2.3 |
| 100 | 2 GiB | 2.2, 2.1, 2.4 | 2.6, 2.5, 2.3 |
| 6,500 | 64 MiB | 51, 47, 48 | 14, 15, 13 |
| 6,500 | 2 GiB | 43, 45, 41 | 5.2, 4.0, 4.6 |
| 65,536 | 64 MiB | 93, 95, 92 | 30, 33, 34 |
| 65,536 | 2 GiB | 41, 41, 53 | 9.3, 7.7, 8.6 |

At 65,536 tables, caching all of them raises the heap from 760 to 1,960 bytes for each table.
