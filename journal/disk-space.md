# Disk space: shared file systems, the estimate, and a full disk

## Two nodes, one file system

`cluster init --hosts` puts nodes of several groups on one host. Each subtracted only its own reservations, so with room for
1.25 moves, two started and both paused for good.

| Option | Result |
| --- | --- |
| Reserve with `fallocate`, and shrink the file as data arrives | Not built. Any process sees it, but each host decides alone: two hosts can admit different moves, and neither finishes. |
| Abort the younger of two paused moves | Not built. It discards hours of copying for what was known at the start. |
| One ledger by file system in the control group | Chosen. Starts are serial there, so there is no race. |

A file system is named by the kernel's boot ID and the device number, which containers on one host share. With 179 MB
available and two moves of 143 MB, the second is now refused at once and the first completes. The planner uses the same
ledger. Three replicas on one disk, as in `bulkmover dev`, now get a third each. Subvolumes of btrfs and datasets of ZFS have
their own device numbers and are not recognized, nor are another cluster's moves.

## The estimate

It was 1.1 times the lower of the table size and the logical size. Tables omit the memtables, so just after an import 130 MB
was estimated to need 109. I began to report the memtables' size through three messages, then saw that Pebble's write stall
bounds it. Adding that bound, 256 MiB, needs no plumbing: the same partition is now estimated at 143 MB.

The logical size alone would be a bound for any data, but refuses a partition that compresses tenfold unless there is ten
times the space that it needs. The table size assumes that records compress as well in the exported files as in the source's
tables, which use the same block size and codec; the 10% covers the difference. Writes that arrive during the move are not
part of any estimate. The pause at the margin handles both.

## A full disk

I expected a node to fail while opening its files, and planned a ballast file. On a full tmpfs it opened well. It exited when
the leader's entries had used up the log's preallocated segments, and then again within a second of every start. A ballast
would only have delayed that. The released binary does the same on btrfs.

A follower with under 32 MiB free now drops the appends that carry data. The first version let snapshots through, and the
new scenario test found the next exit: the manifest could not be written. Commands without data still pass, so a group whose
disks are all full can elect a leader, cancel a move and drop a partition. For the same reason a leader refuses writes when a
majority lacks space: uncommitted writes would block those commands.

Measured on 1 GiB tmpfs, ext4 and btrfs volumes filled by another program: the node started twice, stayed up through 100 MB
of writes to its group each time, and became current once the space was freed. On btrfs an overwrite needs new blocks, so
even a vote can fail there; `chattr +C` on the log made no difference in this test. Free space is measured every 250 ms, so a
disk that another program fills faster can still end a node once.
