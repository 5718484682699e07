# Carrying files: plain connections, grants, forwarding and a window per link

The choice of senders has since been [replaced](transfer-routing.md).

## The problem

On separate machines a move ran at 80-134 MB/s. The profile gave four fifths of its CPU time to gRPC and to wake-ups. The source, which
is the hot group, sent three copies, and its leader exported a share.

All figures below are from separate 8-core machines with TLS, 8 GB of `blobs`, `reference` traffic, and disks and links capped from outside. Their
hosts took 0-50% of the busy CPU time, and that drifted, so a single pair of runs shows only a large effect. A ratio is the destination's p99 over its baseline.

## What the network can do

Each pair of machines has its own single-threaded tunnel. Above about 110 MB/s a pair can collapse to 30-40 MB/s, and stay there for over 15 s. BBR and CUBIC did not differ.
Plain streams, with the read ratio on two sets of machines:

| Streams | 120 MB/s | 180 MB/s | 240 MB/s |
| --- | --- | --- | --- |
| Direct: each source replica to each destination replica | 1.24, 1.53 | 1.37, 1.80 | 1.55, 2.26 (senders reached 204-240) |
| Mixed: about a third is forwarded | | 1.54, 1.84 | 1.93, 2.21 (some senders reached only 119) |
| Chains: the source sends one copy | | 5.68, 1.62 | |

Chains were the starting design. They put 90 MB/s or more on the pairs that also carry the destination's Raft messages, and one of two sets collapsed.
So the source sends about two copies, not one. The gain for the source is that its leader exports nothing: its ratios were 0.9-1.6.

## Designs of the sender's choice

| Design | MB/s | Ratio | Kept |
| --- | --- | --- | --- |
| Released: gRPC, direct, the leader exports | 102, 92, 110, 89 | 1.0-1.7 | |
| Fixed pairs of forwarder and receiver, 8 chunks, rate capped at 240 | 138, 132, 135 | | No |
| The same with 16 chunks | 172 | 1.99 | The window |
| Direct, 16 chunks | 204, 192 | 2.5-3.1, 2.4-3.6 | As `--direct-moves` |
| Rotating forwarders, 16 chunks, capped at 220 | 198, 194 | 1.94, 2.22 | No |
| Each receiver takes its least loaded link, 8 chunks | 177 | 1.23 | Yes |
| The same with 16 chunks | 161: about 205, then 8 s of catch-up | 2.17 | Yes |
| The same, with a share of exports for the source's leader, capped at 230 | 204, 194, 201, 154 | 1.46, 1.73, 2.48 | No |

The leader's share gained about 8%. It was rejected because users move partitions off leaders that are overloaded.

The window of 16 changes a documented figure: a leader change now resends up to 512 MiB. The users' promise is a bounded window, and that eight chunks in flight
survive a leader change. The simulation's limit rose with it, and its test now covers every committed prefix from 0 to 16. A repair keeps 8, since 16 omitted
fewer writes from its change batches (0.34 against a limit of 0.35).

Blocks of 256 KiB instead of 64 KiB lowered the leader's p99 by 9-24%. I had expected the opposite, but wake-ups cost more than the wait behind a block.
The bucket's burst, the size of the window of grants, and yielding during exports each changed the clients' p99 by 0 ± 3%.

On loopback a download costs 1.0 CPU s/GB in plaintext and 2.3 with TLS, for both ends together. In a move, a destination node still adds about 2-4 s/GB and a source
follower 3-5, against a goal of 2. I did not build staging without a copy; one copy of 256 KiB in memory should be a small part of that.

## A window per link

Some runs had ratios of 3 to 7 although nearly every second was within 1.6. Two or three bad seconds hold over 1% of a move's requests.
A trace of each 100 ms showed a pair that delivered 37-40 MB/s with a standing delay of 80 ms. That was our own window: two blocks for each of six files.

My first design estimated each node's link capacity, like a disk's. It was wrong twice. A queue on one pair says nothing about the node, and it cut moves to
60-80 MB/s. When it required a queue to every peer, it missed the collapse of one. It is deleted.

Now each sender's window shrinks while its blocks wait over 4 ms, and grows otherwise:

| | MB/s | Worse ratio of reads and writes |
| --- | --- | --- |
| Without (ten runs) | 119-178 | 1.24, 2.09, 2.85, 1.48, 2.83, 7.03, 1.55, 1.44, 2.19, 2.05 |
| Every delayed block shrinks the window (4 or 8 ms) | 152, 129, 149, 147 | 1.70, 1.63, 1.55, 1.37 |
| The same on machines with 35% steal time | 106, 88 | 1.32, 1.47 |
| Only a delay that lasts 25 ms shrinks it (kept) | 176, 139; with 40% steal time 121, 94 | 1.48, 1.79; a spoiled baseline, 1.81 |

The controller's start changed together with the second row, so the gain is not the window's alone. The last step did not clearly help the machines with much steal time.

## Replicas that fell into repair

In four runs, one destination replica needed a repair of 20-70 s in the middle of a healthy move. I first blamed the rule for stragglers, and then the
exporter's timeout for unread files. A log of failed downloads showed the cause. One file was stuck on a collapsed link, so the replica could apply nothing.
The window moved on without it, until its staging area refused files at 1 GiB. Its peers had by then deleted them.

- The window now moves at most 24 chunks past its oldest one. Staging holds 2 GiB of unapplied files.
- Applied files stay for 20 s or 2 GiB, not 10 s or 512 MiB, since a new mover cancels up to a window of a lagging replica's downloads.
- A receiver is left behind only if it is also half as fast as the majority. The slowest receiver sets the rate, and so is always a window behind.

## Slow work and `--max-rate`

A repair or an export that was slower than its call's timeout started again for ever. Calls now stream their progress, and fail only without any.
An exporter that is four times slower than another, over at least 3 s, loses its chunks. At 2 s the simulation repeated an export needlessly.
`--max-rate` used to shrink chunks, which left small tables and ignored a raised limit. Receivers now enforce it block by block.
