# Shrinking memtables without reopening a store

## Problem

Pebble doubles a database's memtable up to 32 MiB, keeps a second one for reuse, and never makes them smaller. With a store
for each partition, the engine freed them by closing and opening the database under the store's mutex. `Open` starts loading
the statistics of every table, and `Close` waits for that. For each table with a deletion, Pebble reads the properties of
every table beneath it. With 65,536 tables, reads blocked for 9 to 77 s on all three replicas, and SIGTERM ended in exit code 1.

## Options

These were judged from the source of Pebble 2.1.7. Only the last was built.

| Option | Why not |
| --- | --- |
| Reopen only stores with few tables | Large stores would keep 64 MiB each, and reads would still wait. |
| A small fixed memtable | 1,000 stores allow about 256 KiB. A store written at 30 MB/s would flush over 100 times a second. |
| Let stores grow until the limit is used | Nothing is ever returned, so after a few imports every later store has the small memtable. |
| Queue many small memtables by delaying flushes | Every read would search all of them. |
| Pin memtables with iterators, so that Pebble allocates untouched ones | Depends on `calloc`. Without cgo the Go heap still counts them. |
| Turn table statistics off | Compactions would no longer seek out deleted data. `Open` still takes 1 s. |
| Fork Pebble | The right patch is small, but `go install` refuses a `replace`, and a copy would have to be maintained. |
| **Set the next memtable's size through a private field** | Chosen. The version is pinned, and a test fails if the fields change. |

The first idea was to set `nextSize` and flush. That cannot work: a requested flush of a memtable that is under half full sets
`nextSize` back to that memtable's size. The rotation for a batch that is too large for a memtable does not, so
`rotateMemtable` commits a batch with no key that declares such a size. The flush after it frees the old memtables.

Since a shrink no longer needs an unused store, the old rules for idle, busy and compacting stores became one: above the limit,
the least recently written stores shrink. Growth wakes the reclaimer at once. Above twice the limit, a store that grows shrinks
itself before its write returns, which bounds the total even if the reclaimer falls behind.

## Results

One shrink of a store with 26,000 tables took 16 ms, and takes no lock that a read needs beyond Pebble's own for a flush.

`BenchmarkThousandStores`, three alternating runs on a shared machine, with a limit of 512 MiB:

| | Reopening | Shrinking |
| --- | --- | --- |
| RSS after the writes | 1,211 to 1,212 MB | 896 to 938 MB |
| RSS 15 s later | 760 to 762 MB | 797 to 818 MB |

## Exit

Pebble cannot cancel the loading of statistics. Failing its file reads was considered, but the properties can come from the
block cache. `Close` flushes nothing, so at exit the node simply does not wait for it (`Engine.PrepareExit`).

With 26,000 tables and three tables of deletions above them, closing the engine just after opening took 3.0 to 4.0 s, and 0.1 to
0.2 ms after `PrepareExit`. A node with such a store exited with code 0 in 0.07 to 0.10 s. The 10 s timeout of the old binary was
not reproduced at this size. Dropping such a partition still waits, but only delays the deletion of its files.
