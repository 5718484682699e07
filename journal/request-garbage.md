# A leader's garbage and CPU time

## The problem

In four shared moves a leader used 2.6 of four cores, allocated 108 MB/s and collected every 6 s. Each collection suspends bulk work, and delays requests for about 30 ms.
Copies of values were 30% of those bytes: a read copied its value twice on the leader, and twice more on the client.

## Changes

Each figure is one run of `bench traffic --shape blobs --size 50MB --reads 10000 --writes 1500`, with the whole cluster on four cores.

- A multiplexed `Get` encodes its value into a pooled buffer, and the stream appends each result to its next message in wire format.
- The client's value refers to the received result.
- Raft messages are encoded into gRPC's buffer and decoded from it, and gRPC's buffers are pooled from 256 B instead of 1 KiB.
- The emulated connections pool their small segments. That corrects the benchmark, and is no gain of the product; `native` has no emulation.

| MB/s allocated | Before | After |
| --- | --- | --- |
| Leader, `native` | 80 | 54 |
| Follower, `native` | 21 | 17 |
| Leader, `reference` | 64 | 31 to 33 |
| Follower, `reference` | 17 | 12 to 13 |
| Generator, from the time to its first collection, `native` | 35 | 26 |

No byte on the wire changes, except that a value now precedes `found`.
