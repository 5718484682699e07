# The mover as a library

## Problem

A database with its own Raft groups and engine had to fork the project to use its moves: `mover` imported 18 of its packages,
Pebble and etcd's Raft. For the same reason the simulator ran a port of the apply logic, which had drifted
([store-machine.md](store-machine.md)).

## Design

A host implements four interfaces, and passes every committed entry to a `move.Replica`. The node and `examples/embedded` run
that `Replica`. The simulator cannot, because it has goroutines and timers; it runs the state machines beneath it, and models
only their I/O, Raft and the peer handlers.

`move/member` holds what a host with no peer network would repeat: gRPC, the exchange of status, truncation and free space. The
node has its own, and does not use it. With it the example added 898 lines to its plain store, and a test failed above 900. Commit 3a1f2c2 deleted that limit; the example now adds about 1,200 lines.

`movetest` is itself tested with 16 defective hosts. Adding one random draw to its transfers let the host that accepts stale
chunks pass: no stale chunk of the new sequence would otherwise have been accepted. The suite now also applies one directly.

## The node's move rate

Three alternating runs, on an otherwise idle 32-core AMD EPYC machine with the data on tmpfs:

```sh
bulkmover bench --profile reference --size 2GB --other-size 50MB --warmup 1s --baseline 2s --after 1s \
  --cleanup-timeout 1s --settle-timeout 3s --runs 1
```

| Commit | MB/s | Cutover, ms | Destination's write p99 ratio | Steal, % |
| --- | --- | --- | --- | --- |
| `3e068c3`, before the packages moved | 159.5, 159.4, 162.2 | 34, 31, 31 | 1.60, 1.48, 1.53 | 0.7, 1.3, 0.1 |
| `071b936` | 161.1, 163.7, 161.1 | 32, 32, 32 | 1.57, 1.54, 1.58 | 0.2, 0.2, 0.2 |

The rate is unchanged. Pacing limited these moves for 70 to 77% of their time, so they would hide a small CPU cost. The second
commit also has the single lock-free queue, the single rule for exporters, and unrelated work. They were not measured apart here.

## The example

`TestClusterConforms -megabytes 2000` at `84ae51b`, with six processes on one virtual disk. Other work kept the 32 cores at a load
average of 48 to 64. Every run passed.

| Run | Undisturbed, MB/s | With two leader kills, MB/s | Progress lost at the destination's kill, at the source's | Steal, % |
| --- | --- | --- | --- | --- |
| 1 | 74 | 67 | 5 MB, 237 MB | 0.9 |
| 2 | 104 | 87 | 23 MB, 107 MB | 0.9 |
| 3 | 105 | 80 | 0, 169 MB | 1.1 |

The first run missed the target of 80 MB/s, and was not profiled. One run of 400 MB on tmpfs gave 89 MB/s in 4.5 s, with 2.9% steal.

## Simulation

10,000 seeds passed at `071b936`: 191 simulated hours, 98,802 committed moves, 57,755 repairs, 183,125 crashes, 16.4 million
acknowledged writes, and 8.9 million writes and 5.2 million rewritten keys omitted from batches. That took 48 CPU minutes.

`scripts/check_mutations.py` deletes one rule at a time:

| Deleted rule | Failed seeds of 150 |
| --- | --- |
| A chunk's range is not yet covered | 76 |
| A chunk's snapshot is recent enough | 29 |
| A batch starts at the checkpoint | 15 |
| Omitted writes are in the chunks | 9 |
| One majority holds every earlier file | 104 |
| A commit names the frozen attempt | 4 |

## The example on three cores

`TestClusterConforms -megabytes 300` moves incompressible 4 KiB values under eight writers. These three runs had all six nodes on three cores and one virtual disk,
at a load average of about 90. They predate the check of each table read.

| Move | MB/s | Cutover, ms | Lost writes |
| --- | --- | --- | --- |
| Undisturbed | 36, 37, 43 | 94, 92, 99 | 0 |
| With a leader kill in each group | 25, 24, 22 | 120, 62, 119 | 0 |

## Reflection into Pebble stays

The design review proposed deleting `scanUncached`. That is a loss. `BenchmarkExportChunk` on 600 MB at `84ae51b`, alternating,
with a load average of 56 and 0.7% steal:

| Shape | MB/s with reflection | Without | CPU s/GB with | Without |
| --- | --- | --- | --- | --- |
| `blobs` | 438, 457, 448 | 302, 286, 288 | 2.36, 2.33, 2.34 | 3.50, 3.68, 3.73 |
| `mixed` | 635, 623, 578 | 496, 553, 530 | 1.79, 1.78, 1.95 | 2.25, 2.09, 2.24 |

Two later uses stay too, because Pebble 2.1.7 has no public function for them: `rotateMemtable`
([memtable-shrinking.md](memtable-shrinking.md)), and `updateOptions` for sweeps.

Two of the review's libraries were not adopted, and not measured. `histogram` is 72 lines, and its sparse JSON form with failures
is the format of benchmark reports. The mover's rate limit would save about three lines with `x/time/rate`.

## Size

The goal of no growth was missed. These are the `.go` files of `internal/` and `move/`, without tests, generated code, `movetest`, and
the packages that are now in `internal/testing` and `internal/bench`. Tokens exclude comments and commas, so wrapping adds none.

| Commit | Lines | Tokens |
| --- | --- | --- |
| `4000748`, the first release | 28,023 | 168,360 |
| `3e068c3`, before the packages moved | 39,462 | 231,392 |
| `0232e86` | 43,749 | 251,530 |

| The commits between the last two | Lines | Tokens |
| --- | --- | --- |
| The interfaces, `move.Replica` and the node's adapters | +665 | +2,726 |
| `move/member` | +437 | +2,451 |
| Simplifications, of which the queue added 31 lines and the rule for exporters 129 | -7 | -102 |
| Wrapping at 120 columns, comments, names, and state changes out of conditions | +590 | -63 |
| Other features and fixes | +2,602 | +15,126 |

The library's own growth is 1,685 lines, and 2.2% in tokens. `storemachine` had added 248 lines before `3e068c3`. A search for
repeated runs of six lines found mostly command declarations and imports. `deadcode` found two functions that the binary does not reach:
`digest.HashRecord`, which is for hosts, and `staging.WithBufferedWrites`, a measured alternative.
