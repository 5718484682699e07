# One memory limit and one descriptor budget

## Problem

Each buffer had its own constant cap, and several had none. Directed tests showed the result:

- 2,000 concurrent reads of a 16 MiB value took a leader to 17.5 GiB. A read copied its value before it reserved the response.
- The receive buffers of `Multiplex` streams could reach 56 GiB, and one client that received nothing blocked every scan.
- Without cgo, a cache of 3 GiB had 920 MB of garbage headroom, because `GOGC` never went below 25.
- Nothing read `RLIMIT_NOFILE`. Partitions or idle connections used it up, and Pebble or the log then ended the process.

## Fixed shares

`resources.Budget` divides both limits once, and each consumer enforces its own share. One pool for all consumers was not built: it needs
priorities so that clients cannot starve Raft, and it puts one counter on every request path. My first formula scaled every share with the
limit, and its own test showed that they summed to 97% of 4 GiB. Buffers now grow half as fast as the limit.

Without a cgroup the limit is half of the machine. `cluster init` puts several nodes on a host, and each sees all of it. A `nodes-per-host`
setting would have left existing configurations unsafe, so the block cache instead yields while less than a quarter of the machine is available.

## Receive buffers

gRPC returns a connection's window on receipt, so only the stream window times the stream count bounds them. A server has one stream window.

| Option | Why not |
| --- | --- |
| One small window | Raft's appends between distant sites would fall from 16 MiB to about 2 MiB per round trip. |
| One window of 16 MiB, and few streams | 1 GiB would permit three streams. |
| Never stop reading a stream, and end it when it is full | Under CPU overload the connection's reader still outruns the handler. |
| Count in gRPC's buffer pool | Peers share the pool, and gRPC does not return the buffers of closed streams. |
| **Two servers on one port, selected by a peer's first byte** | Clients get 512 KiB. A larger message costs them one more round trip. |

## Reads of large values

A block's size is unknown until it is read. Weighting a read by the largest value seen so far fails on the first burst after a restart, and
storing that size would have changed three formats. Pebble's `LoadBlockSema` bounds the blocks being read, and costs a cached read nothing.
The price is a disk queue depth of 4 per GiB of memory, which compactions and exports share. I did not measure that on a slow disk.

## Slow clients and connections

A connection may reserve more only while it holds less than what stays free, so the first gets half and the second a quarter. Several can still
fill a budget. A refusal for that reason closes the connections that moved under 1 MiB in 10 s. A plain send timeout would also close slow
links that harm nobody.

Not accepting connections at the limit would block peers too. A connection is therefore pending until its first call shows its role, and a new
one closes the oldest pending one.

The limit on stores travels in the `CreatePartition` and `BeginIncoming` commands. A check at the leader alone could refuse a retry whose first
attempt applies later. The Raft log held a descriptor for each segment, 2,048 at 16 GiB; it now opens a file for each uncached read.

## What the shares did not bound

All runs had each data node in a real cgroup of 1 GiB, on a 32-core machine with a load average of 25 to 80. Figures are peak anonymous memory,
sampled every 10 ms. Each kind of overload ran for 8 s: 128 writers of 16 MiB values, 32 of 32 MiB batches, 64 of batches of 131,072 keys,
512 readers and 512 scanners of 16 MiB values, 4,096 writers of 60 KiB, 32,000 of 200 bytes, 1,024 stalled streams, and 256 writers over
all partitions. With the shares alone each kind peaked at 886 MiB at most, and so did all together on two partitions. I took that for enough.
All together on 200 partitions killed nodes:

| Change, each added to the previous | With cgo | Without cgo |
| --- | --- | --- |
| Shares, and a Go limit less the measured malloc memory | Nodes killed in 4 of 4 rounds | 924 MiB, 1 round |
| malloc unmaps from 1 MiB; 2 compactions; a Go limit 53 MiB lower, updated every 100 ms | 946 MiB, 3 rounds | Killed in 1 of 3 |
| Memtables 96 to 64 MiB; partitions 256 to 128 (126 written) | 983 MiB, 6 rounds | Killed in 1 of 6 |
| Pause and collect above 869 MiB; a Go limit 46 MiB lower | 922 MiB, 6 rounds | 812 MiB, 6 rounds |
| A repeated pause takes at most half of the time | 893 MiB, 4 rounds | **Killed in 1 of 4** |

I did not measure the changes of one row separately, except the malloc threshold. In one pair of runs it lowered the peak of large reads
from 840 to 768 MiB and their rate by 18 to 47%, so only nodes under 3 GiB use it.

A heap profile showed 350 to 380 MB of memtables against a share of 96 MiB, apparently because the stores all double theirs at the same time.
The last kills took less time than one sample of the heap. My explanation is that the runtime stops enforcing its limit once collections take
half of the CPU time, while each refused read still allocates a block. The pause is a backstop that reacts in 10 ms, not a proof of the bound.

## Two defects of the pause

A second measurement did not reproduce that kill: 30 rounds of combined overloads without cgo, on 126 partitions at a
load average of 90 to 220, peaked at 916 MiB. The runtime's own limit almost always sufficed. `GOMEMLIMIT=8GiB` leaves
the pause as the only defense, and showed that it had two defects:

- `PauseBlockReads` acquired the whole of a FIFO semaphore, so every queued read of 16 MiB ran first. After 50 ms it
  gave up and paused nothing, in 10 of 51 pauses.
- After a repeated pause, the node took no sample for as long as that pause had lasted.

A pause now lowers the semaphore's capacity, which needs no wait. The next pause is due after 16 MiB of growth, which
guarantees clients some progress without a time in which nothing is watched. I did not measure the two separately.

| Without cgo, with `GOMEMLIMIT=8GiB` | Rounds with a kill | Peak |
| --- | --- | --- |
| Before | 2 of 4 | The limit |
| After (the current code) | 0 of 6 | 1,008 MiB |
| After, and each large or refused read also takes a sample (not kept) | 0 of 6 | 980 MiB |

These defects are the probable cause of the earlier kill, not a proven one. With the default settings, the current code
peaked at 821 MiB in 6 rounds. The pause remains a backstop: a node that gets no processor for its check can still pass
its limit.

With a window of 16 chunks, each data node in a cgroup of 1 GiB and `reference` traffic, no node was killed:

| Peak, one run each | With cgo | Without cgo |
| --- | --- | --- |
| A move of 800 MB | 537 MiB | 536 MiB |
| The repair of an emptied follower | 564 MiB | 644 MiB |
| Bursts of 2,000 reads of 16 MiB, then a client that receives nothing | 778 MiB | 767 MiB |

In both runs some ordinary requests timed out on refusals for overload. The load average was above 100, so that says
little about the limit.

## An earlier move under the limit

With the `reference` profile and its traffic, a move of 400 MB and the repair of an emptied follower peaked at 564 MiB with cgo and 552 MiB without.
No request failed. Their p99 ratios were 1.5 to 4.3 at a load average of 55, which says nothing about the limit's effect on pacing.

## Cost

The leader's CPU time per call, in three alternating runs before and after the commit that added the two servers and the reservations:

| | Before, µs | After, µs |
| --- | --- | --- |
| Multiplexed, 40,000 reads/s and 8,000 writes/s | 60, 72, 71 | 68, 73, 71 |
| Unary reads from 64 callers | 91, 91, 95 | 91, 92, 96 |

The machine was too busy to compare latency.
