# A bulk load is an external sort and a restore

## Problem

`import` sends records through the log and the memtable. Unsorted edges were written eight times on each replica, at a rate that fell with the partition's size, and
nothing was atomic. A restore already takes sorted tables, so the missing part was a sort of terabytes in bounded memory, on all cores.

## The sort

Only the chosen design was built. The others were compared on paper.

| Option | Result |
| --- | --- |
| Ingest sorted runs into a temporary Pebble store, and iterate over it | Rejected. It needs the least code, but runs must be consecutive parts of the input, and thousands of them need leveled compactions, which rewrite the data many times. |
| Distribute the records by sampled keys, and sort each bucket in memory | Rejected. A pipe or a sorted file gives no fair sample before its end, so it takes one more pass. One key with many records fits no bucket. |
| **Each worker writes sorted runs, and key ranges of all runs are merged in parallel** | Chosen. One pass up to about 8 GB, and one more for each factor of 64. |

- Each record carries its file and line, so workers take blocks in any order and the last record still wins.
- A buffer sorts integers that hold four bytes of a key, and descends into equal groups. A long common prefix costs one pass for each four bytes, and no comparison reads a key.
- A run's index is halved whenever it passes 32 KiB. A complete index of 2 TB would take over 2 GB.
- A value over 8 KiB is written once, to a file of its own. Otherwise a merge of 300 runs of 16 MiB values would hold 5 GB.
- Temporary files are unlinked at once, so a killed load leaks no space. The cost is that a repeated load sorts again.
- The restore starts after the last chunk, because it is identified by the digest. Overlapping the two could save at most the shorter phase, about a quarter of the time.

## CSV

`encoding/csv` replaces CRLF inside a quoted field, which changes a value. It accepts `5" disk` only with `LazyQuotes`, under which `"name"@en` silently takes in the
following rows. The decoder is therefore our own, and a fuzz test compares it with that package. Blocks end where a scan of the quotes shows the end of a row.

A padded header (`key, value`) is refused, because its rows' spaces could be padding or data. So is an unknown column, whose data would be dropped.

## Results

78 million unsorted records of 64 bytes (5.0 GB) in four JSON Lines files in memory; one group of three without limits; 32 cores that other work kept busy (load average 50 to 65).

| Run | Time | Rate | CPU of the command | Peak RSS |
| --- | --- | --- | --- | --- |
| `load`, all files in memory | 21.4 s | 234 MB/s | 210 s | 755 MB |
| `load`, nodes and temporary files on one disk | 28.1 s | 178 MB/s | 178 s | 758 MB |
| `import` of the first quarter, on that disk | 36 s | 35 MB/s | | |

Each replica wrote 1.01 bytes for each stored byte. Decoding takes 360 ns for a record of JSON Lines and 170 ns for one of CSV. Sorting takes about 500 ns, merging 250 ns
and building the table 430 ns.

## Half the CPU time

That `import` was only of the first quarter, where it is fastest, and `load` took 24 CPU s/GB. `BenchmarkVisitRecords` and `BenchmarkSort` give each change by itself, in ns for each record of 64 bytes.
Old and new alternated on a busy machine.

| Change | Old | New |
| --- | --- | --- |
| A JSON line in the usual form, without escapes, is scanned eight bytes at a time. Any other line, and every error, is left to the general decoder. | 268, 211, 174 | 43, 45, 41 |
| The end of a CSV field is found by `bytes.IndexByte` | 62, 58, 46 | 52, 47, 44 |
| Writing runs: a radix sort, overlapped cache misses, and no second encoding of a record | 325, 309, 290 | 197, 150, 118 |
| The same for keys that share 33 bytes, which one pass now skips | 355, 391, 316 | 168, 150, 140 |
| Merging 40 runs by offset-value codes, without a branch at each level | 111, 98, 91 | 70, 70, 69 |
| The same for those keys | 144, 109, 106 | 61, 56, 54 |

- Go has no prefetch instruction. Reading one byte from each of 64 records in a loop has the same effect, because no read depends on another.
- A worker's sequence number was an 8-byte allocation, and its updates took 5% of the profile, probably because all workers' shared a cache line. It is now padded; that was not measured by itself.
- **Huge pages for the buffers gained nothing:** 10.3, 9.0 and 11.3 CPU s/GB with `MADV_HUGEPAGE`, and 9.7, 8.9 and 9.8 without. They were removed.
- Compression and decompression, of the runs and of the tables, are now the largest part, at a fifth. Runs without compression would need 2.5 times the temporary space.

The whole 5.0 GB, with six nodes and the command on four cores, the input on a disk, and all else in memory. Every run gave the same digest.

| The machine's load average | Command | Time, s | CPU of the command, s |
| --- | --- | --- | --- |
| 230 to 300 | Old `load` | 73, 83, 73 | 161, 159, 163 |
| | New `load`, in turns with that | 51, 53, 59 | 84, 85, 86 |
| | `import` of the four files, one run | 134 + 207 + 200 + 298 = 840 | 185 |
| 30 to 130 | Old `load` | 46 | 123 |
| | New `load` | 27.6, 26.1, 28.4 | 58, 52, 59 |

So `load` is 14 to 16 times as fast as `import` on equal cores. The four cores are saturated: the nodes take a third of them. The new code has not been run on more.
