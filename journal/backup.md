# Backup and restore

## Problem

There was no backup, so a wrong `partition drop` was final, and the only way in was `import`, which writes each byte about eight times. A move already copies a
partition at one version while it serves. The aim was to put files at one end of that, and to write no second transfer.

Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

## Where the driver runs

| Option | For | Against |
| --- | --- | --- |
| On a group's leader, with the nodes reading and writing the location | No data passes the command | Every node needs the credentials or the mount, and a job record must survive elections |
| On a leader, with the command as a file server on one stream | The command needs few calls | All files and their checks pass one node, which serves the clients |
| **In the command** | `transfer.Session` and the mover's window are pure and keep no durable state, so they run anywhere. A leader change is nothing special. | The admin role needs some peer calls |

Those calls are a service of their own, `Backup`, so `Peer` and the bulk connections still need the node role. Its `Propose` takes only chunks for a restore. Files travel over gRPC:
a node cannot dial a command, and opening the bulk port to admins would have saved only one direction. The cost is that the sender of a backup learns no queueing delay of its link.
The guard still paces it.

## A restore merges; it does not replay

The first design replayed the recorded chunks and change batches into the new store. Instead, the command sorts all changes into a temporary file, and rewrites
each chunk that has any. Reasons:

- Each replica stores each record once: 1.016 bytes written per stored byte, from `/proc/PID/io`. A replay costs random reads and compactions on three replicas.
- The ranges of a split partition have unrelated log indexes. As plain chunks they join into one store.
- `backup verify` is the same merge, and needs no store.
- A restore resumes by content. Any files with the same digest continue it, so a load may sort its input again.

A k-way merge of the change files was rejected because each has at most 32,768 keys from the whole key space: 1% of 30 billion records is 9,000 open files. With 1% of 400 MB changed, so that every chunk
is rewritten, a restore took 2.0 s and 455 MB of memory.

The changes were first sorted in a Pebble database, whose directory outlived a killed command. A lock and a sweep would leave it until the next command, and a file system of unlinked files
for Pebble would keep a second sorter. They now pass through the sorter of `load`, whose files have no names. Its runs are merged once into one file, because a seek in every run for each chunk scans far with long keys.

No catalog command is new. A restore is `BeginIncoming` without a source, and a last, empty change batch sets the version and a new write position. The fence changes because it contains the operation's ID.
The node that receives an upload computes the chunk's summary, and checks order, bounds, limits and the absence of range deletions. The control group compares the sum with the manifest.

The commit is stored in the directory before the activation. Without that, a new control leader could not tell whether "not found" is true, or whether it may delete the entry.

## Which files are one version

A kept copy still exports after its move, and a reverse move changes it in batches that are not versions. So a backup does not trust a store ID. It asks the leader for the store, epoch, incarnation and
restore count before the first export and after the last, and starts again if they differ. That discards a nearly finished copy at a move. Using the kept copy would save it, but needs a proof that no reverse move has begun.

The hold selects the change index limit of a move, at least 4 GiB. For 1,000 small, hot partitions with daily backups that would be terabytes, so it ends where the index exceeds the partition or 64 MiB.

## Pruning without a lock

A shared index in the location loses updates, and a lock needs conditional writes and an expiry. Each run writes only its own objects instead, and `prune.go` has the four ordering rules.
A seeded test interleaves three writers and two pruners call by call, with crashes. It found a missing protection of a run's own directory when that was removed, but not the removal of rule 2 in 150 seeds.
A second test therefore suspends one writer and one pruner after every number of calls, and finds that.

IDs are start times, and a machine whose clock was behind would have had its new backup pruned first. A run now takes an ID above every one in the location.

Each object is one `PutObject` of at most 128 MiB, or a manifest, so there is no multipart upload to exceed a part limit or to leave behind.

## Measurements

Nine nodes and the command shared four cores of a machine with a load average of 50 to 100. The load average was about 30 for the second of these series:

| MB/s, three alternating runs | Move | Create | Restore |
| --- | --- | --- | --- |
| 700 MB of `small` in memory, first series | 186, 351, 459 | 426, 443, 542 | 340, 435, 511 |
| The same, with later changes to exports and pacing | 282, 482, 366 | 648, 455, 493 | 298, 284, 366 |
| 400 MB of `edges` on `reference`, first series | 110, 121, 93 | 117, 133, 118 | 157, 193, 141 |
| The same, with those changes | 163, 111, 128 | 257, 358, 283 | 166, 143, 152 |
| CPU s/GB of the nodes and of the command, in that last row | 14 to 17, 0.1 | 4 to 5, 2.3 | 12 to 13, 1.9 |

The goal was 80% of a move's rate. The medians reach it, that of one restore series narrowly (81%); one restore had 59% of the move before it. The runs last 1 to 4 s, so their start counts.

The first series' code had p99 ratios of 2.5 to 7.4 for a backup, 2.4 to 3.6 for a restore and 2.1 to 3.1 for a move. The probable cause is that all processes shared the cores. They say nothing about separate machines.

- **Writeback.** With one sync for each file, on the nodes' disk, the write p99 during a backup was 21.5, 24.2 and 23.2 ms, against 7 to 8 ms idle. With writeback every 256 KiB it was 14.4, 49.9 and 19.5 ms.
  That is not conclusive. It stays because it bounds dirty pages.
- **The rate limit** first allowed one file in flight, and reached 22 of 40 MB/s. Exports now run up to a second ahead of one download: 10 of 10, 40 of 40 and 141 of 150 MB/s.
- **S3.** With SeaweedFS on the same cores, one run of 400 MB took 4.6 s to create and 2.3 s to restore.
- `--all` took 3.4 s for 101 small partitions, and 1.6 s when repeated.
- Debian's packages and dependencies, 347,000 records, were loaded, backed up to S3 and restored into another cluster with equal digests.

## The protocol of a move in both directions

Reads and disk writes had a move's pacers, CPU slots and guard. Three things differed:

| Difference | Effect | Now |
| --- | --- | --- |
| A download reported no delay | The sender's link limit could only rise, and left the link's queue to the guard | Grants report it |
| An upload was paced only as the node read it | Each of up to 16 streams could send its whole gRPC window at the link's speed, and the node measured no delay | The node grants each block |
| The check of an upload was charged its decompressed size | Up to four times what an export is charged | It is charged as an export is |

Package `bulk` now runs inside the gRPC stream of each file, and the command has a `bulk.Service` without limits. That replaced both loops and the command's own rate limit. Adding a timestamp to the old messages
would not do: the time in gRPC's receive buffer would count as the link's. Two details:

- A stream carries one file, so its lowest delay could include a standing queue. The streams from one sender share that minimum.
- A receiver chooses the size of a block, and the command knows no link. I first let the sender pace a block of 256 KiB in parts. A younger file gets one part per second, so its block would have passed the timeout of 5 s.
  The command asks for 64 KiB instead.

`TestSpeedOfBackupsBesideAMove` gave the worst p99 ratio of each of three rounds. Everything shared four cores of a machine whose load average was 70 to 250, except in the last row.

| `blobs` | Create | Restore | Move |
| --- | --- | --- | --- |
| `slow`, 600 MB, without grants | 2.00, 1.93, 1.75 | 1.97, 2.31, 1.92 | 1.86, 1.88, 1.83 |
| The same with grants | 1.77, 1.90, 1.66 | 2.11, 2.04, 1.87 | 2.05, 1.92, 1.79 |
| `reference`, 1.2 GB, without grants | 1.62, 1.83, 1.70 | 2.13, 2.65, 2.32 | 2.35, 2.13, 1.88 |
| The same with grants | 2.47, 1.75, 2.24 | 2.26, 2.69, 2.71 | 1.96, 1.79, 1.95 |
| 1 GB with grants, 10 s to settle in place of 2, and the command at idle priority | 1.07, 1.13, 0.98 | 2.03, 1.69, 1.69 | 2.31, 2.45, 1.89 |
| 2 GB with grants, on 16 cores | 1.52, 1.20, 1.39 | 2.09, 1.72, 2.04 | 1.99, 1.89, 2.02 |

**These runs show no gain from the grants.** Every profile's disk is slower than its link, so none has the case that they are for, and the noise is larger than any difference. They stay because a real link can be the limit.
The fifth row suggests that on four cores the command's own CPU time, which no guard sees, was much of the harm; it also lowered the backup's rate to 44 to 120 MB/s.

If only the CPU limits, a restore is slower than a move. For 2.5 GB of 64-byte records on four cores, a move of the loaded tables took 2.0, 2.5 and 2.7 s, the backup 1.8, 1.6 and 1.8 s, and the restore 4.3, 4.1 and 4.5 s.
The move copies whole blocks. The restore checks each record with Pebble's iterator, at 1.6 CPU s/GB, and passes gRPC. `blocktable` would be faster, but would not prove that Pebble can read a file from outside.
For 1 GB, the restore took 2.3 and 2.0 s at first, 2.0 and 1.8 s with the lower charge, and 2.1 and 2.3 s with the grants.

## Found by a model-run test

- **A repeated load did not resume.** The control group compared the whole description of the content, which includes the size of the files. That differs after each sort.
  The first tests resumed only from the same manifest.
- **A forced recovery or a rebuild of the destination** left the restore without its store. It failed after a minute, and blamed the replicas. The control group now begins the store in each history of the
  group. Ending the restore instead would discard the copy after every power loss that needs an acceptance. A rebuild ends it, because nothing is left to keep.
- **`--resume-timeout`** was only in the control leader's memory, so an election reset it to 10 minutes. The directory now stores that of the first run.
- **`verify` beside `prune`** reported the deleted backup as damaged. A missing file is now damage only while the manifest exists.

## Open

- The ranges of one partition are copied one after another, and a restore puts them all into one group.
- A backup of a partition whose writes outrun it keeps storing changes until the change index overflows.
- If a group is restored from disks that were copied during a restore into it, the partition is lost, like one created after the copy. It must be dropped and restored again.
- The simulator runs the window, but neither `Restorer` nor `rangeCopy`.
