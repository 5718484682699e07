# Compactions under heavy overwrites

## The problem

A 2 GB partition of 16 KiB incompressible values, overwritten uniformly at 30 MB/s, writes about 210 MB/s in flushes and
compactions. That fills a 250 MiB/s disk in both groups, and its move barely converges ([promises.md](promises.md)).

All figures come from temporary store-level benchmarks with the real compaction pacer, data in memory, and six cores that other jobs
shared. Byte counts are more reliable than times. Each figure is one run.

## Steady state

The model is at a quarter of the scale: a 500 MB store, with a quarter of each size option, measured for 50 s after 25 s. The table names the options at full scale.
At full scale and about three times the speed, the first row wrote 6.6, depth 10 wrote 3.8, and unlimited depth 1.9.

The export ran on one thread, from a copy on a shared disk with a cold page cache. Its reads are the calls that touch new pages, at most 260 KiB each.
Space is the mean size of the directory per logical byte. Values were separated from 4 KiB.

| Variant | Bytes written per byte | CPU s/GB | Space | Export: reads per MB | Bytes read per byte | MB/s | `Get`, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The present options** | 6.8, 6.2 | 38 | 1.5 | 7.9 | 1.35 | 181 | 41 |
| Value separation, reference depth 5 | 4.3 | 30 | 2.0 | 13 | 1.42 | 190 | 24 |
| Depth 10 | 3.7 | 28 | 2.2 | 15 | 1.46 | 83 | 32 |
| Depth 30, blob rewrites at 25% garbage | 2.9 | 24 | 1.8 | 19 | 1.38 | 108 | 31 |
| Unlimited depth, the same rewrites | 2.0 | 22 | 1.6 | 64 | 1.11 | 71 | 23 |
| L0 compacts at 8 sublevels instead of 2 | 4.8, 4.6 | 29 | 1.4, 1.9 | 7.8 | 1.37 | 214 | 31 |
| Backlog steps twice as large | 5.1 | 33 | 2.2 | 12 | 1.98 | 144 | 34 |
| Memtables of 64 MiB | 5.7 | 34 | 1.5 | 7.6 | 1.33 | 208 | 27 |

L0 thresholds of 4, 6 and 12 sublevels wrote 6.0, 5.3 and 4.8. With 8 sublevels, half the base level wrote 5.0, half the table size 4.6, no multilevel
compactions 4.6, and 64 MiB memtables 4.3.

No tuning was kept. The best saves a third, and every idle store would keep up to 7 sublevels, with their open files and obsolete versions. Larger memtables
do nothing for a destination, which flushes every second.

## Value separation is unsafe in Pebble v2.1.7

I expected it to be the answer. It also helps loads, which here include 10% of overwrites:

| Load | Bytes written per byte | First pass, MB/s | Export: reads per MB | MB/s |
| --- | --- | --- | --- | --- |
| `large` | 1.50 | 407 | | |
| `large`, separated from 4 KiB | 1.13 | 417 | | |
| `mixed` | 2.00 | 263 | 8.1 | 146 |
| `mixed`, from 4 KiB | 1.26 | 364 | 8.7 | 147 |
| `mixed`, from 64 KiB | 1.45 | 301 | 7.0 | 120 |

But one damaged file would crash the node instead of starting a repair. Each of these was reproduced:

| Fault | Result |
| --- | --- |
| A blob file is missing, truncated or has a damaged footer | `Open` succeeds, because it checks only tables. `Get` panics with `unknown metadata type: <nil>`. |
| A compaction opens a missing file, or one with a damaged footer | The same panic, on Pebble's goroutine, where it cannot be recovered |
| A blob rewrite reads a damaged block | The same |
| A blob rewrite finds the disk full | It retries at once and leaves each output behind: about 1,150 files in 2 s. |

The panic is [known upstream](https://github.com/cockroachdb/pebble/issues/5127), and no later release was available. Exports also filled the block cache with values,
which flatters the `Get` column above.

Unlimited depth would also be too slow on a cloud disk. By calculation, three exporters with 3,000 IOPS each reach 140 MB/s at 64 reads per MB, and 8 chunks at 1 ms
per read reach 125 MB/s. Depth 30 allows 470 and 420 MB/s, so it is the variant to try when Pebble is fixed.

## Chosen: defer compactions during a transfer

The disk is scarce only during the move, and compacting a source that is about to be deleted is wasted work. A store that exports or applies a transfer
now starts no compaction below 7 backlog steps (14 sublevels or 3.5 GiB of debt), and doubles its rate every 8 steps instead of every step. That number falls
exponentially to 1 within 2 minutes of the last transfer, so a paused move needs no special case. No stored format changes.

These are full-scale moves of 40 s, with a copy at 100 MB/s and change batches every second. The overwrites then continue at the destination for 140 s.

| | Before | **Deferred** |
| --- | --- | --- |
| Source's flushes and compactions, MB/s | 211, 202, 208 | 55, 52, 55 |
| Destination's | 115, 106, 100 | 31, 35, 33 |
| Source's peak sublevels | 10, 9, 10 | 37, 35, 40 |
| Source's peak space | 1.8, 1.7, 1.8 | 2.0, 2.1, 2.3 |
| Source's median `Get`, µs | 242, 197, 205 | 259, 280, 295 |
| Source's median scan of 20 records, µs | 835, 663, 746 | 1,170, 1,151, 1,221 |
| Afterwards: mean and peak MB/s | 213, 235 | 171, 434 |
| Afterwards: seconds above 250 MiB/s | 0 | 13 |
| Afterwards: peak space | 1.9 | 3.3 |

The gain shrinks in a long move. With an endless deferral the quarter-scale model writes 3.3 and 3.5 bytes per byte. It then has up to 78 sublevels and 4.7 times the logical size,
which is 6 GB more than before at full scale, and an export reads 3.0 to 3.2 bytes per byte. Stores above 2 GB were not measured.

With 4 steps instead of 8, and no minimum backlog, the source wrote 62 MB/s and the destination 79.

### The minimum backlog

The first version only lowered the rate: 51 and 57 MB/s at the source, 41 and 39 at the destination. A check with light writes then found an older fault.
While a destination holds under about 280 MB, L0 compacts into the bottom level. Two flushed change batches start a compaction of every chunk so far,
and chunks that arrive meanwhile go to higher levels and are rewritten too. `BenchmarkIncomingStore` is past that size before its first change batch.

The table has the MB that the destination's flushes and compactions wrote, until none was left, for 1.2 GB of `blobs` with 750 uniform writes/s.

| Copy rate, MB/s | Before | Lower rate only | **With the minimum backlog** |
| --- | --- | --- | --- |
| 20 | 840 | | 55 |
| 40 | 1,055, 1,088 | 1,112 | 34, 30 |
| 70 | 30 | 30 | 22 |
| 150 | 13 | 12 | 10 |

The last column's 34, 22 and 10 are from a draft with a minimum of 8 steps. By calculation, a copy under about 10 MB/s still has the fault.
