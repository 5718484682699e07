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
