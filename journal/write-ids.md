# Writes that can be sent again

## The problem

On separate machines, a lost leader cost 0.8 to 1.0 s and hundreds of failed writes. The client could not send a write again, because
the first attempt might still apply. It therefore also waited 800 ms before it gave one up, which was longer than the election.

## Invariants

A write's ID is a **position** and a random nonce. Each partition has a table of results, numbered by position, that covers (floor, end].

1. A write applies only if the table has no result for its ID, and floor <= its position <= end.
2. Its result gets position end + 1, which is above the ID's position.
3. A result is evicted only when the floor reaches it. Its ID is then below the floor, so rule 1 rejects it for good.
4. An unmet condition is a result too. Otherwise a delayed attempt could swap after the caller was told that it had not.
5. The result at a position never changes, in any group. A transfer needs only the receiver's end, and duplicates are harmless.
6. The table is part of `Summary`, apart from the records' digest. Whatever compares two copies compares it too.
7. Every number that decides the table is in the log entry: the generation size, and the first position of a new partition.
   An entry of an earlier release has neither an ID nor a position, and replays as before.
8. The client changes an ID only while every attempt has been refused. After one unknown attempt, no refusal is definite.

## What orders IDs

| Option | Verdict |
| --- | --- |
| The client's clock | Rejected. A slow clock gets only unknown outcomes, and a fast one lifts the watermark over everyone else. |
| Sessions with sequence numbers and acknowledgements | Rejected. The table is smaller, but sessions expire by a clock, and every other gRPC client would have to implement them. |
| The partition's version | Rejected. Unmet conditions do not raise it, so enough of them would lift the watermark above every possible ID. |
| A position in the table itself | Chosen. Nobody can name a position that the partition has not reached. |

The price is that a client must know a recent position. Every write's response has one. My first design let a stale first attempt be
refused with the current position, and nothing else. That fails if this attempt meets a dead leader: its outcome is unknown, and the second
attempt is too old. So the Go client reads the position first if its own is over 500 ms old, one extra read for an infrequent writer.
That timer affects only whether an outcome is known. The same read tells the client that a node of the earlier release would ignore the ID.

A partition starts at a position derived from its creation ID, so a write to a dropped partition cannot apply again in its successor.

## How the table is stored

`BenchmarkOverwrite/cached`, 16 writes per batch, on a machine with a load average of 30 to 60. CPU time includes flushes and compactions.

| Design | CPU per write without IDs | With IDs |
| --- | --- | --- |
| A Pebble key per ID for lookups, and a segment per batch for exports | 23.5, 22.4 µs | 49.3, 41.2 µs |
| Only the segments, and one cache per node of the latest 110,000 to 220,000 results | 18.0, 24.4, 18.9 µs | 23.0, 24.1, 18.7 µs |

I had guessed 2 µs for the first design. The lookup alone took about 5 µs, and the keys went through every flush and compaction. Its runs
shared one store with other sub-benchmarks, so they overstate the cost somewhat. The second row alternates on fresh stores.

A result has a position above its ID's, so a recent ID needs only recent results. The cache answers for those. For an older ID, as after a
restart or a cutover, the batch reads the segments once. An index of each whole table would have taken about 15 MB per partition.
The cost that remains is for clients whose positions are older than the cache, on a node with several busy partitions: each such batch
reads up to 262,144 results. That case was not measured.

End to end, `bench traffic --reads 0 --writes 20000` ran for 13 s, alternately before and after, at a load average of 90 to 210:

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU seconds of all processes, before | 55.1 | 53.9 | 59.0 | 54.4 | 68.1 | 79.9 | 76.4 |
| With IDs | 57.3 | 58.0 | 55.2 | 53.1 | 71.4 | 82.7 | 106.2 |
| Write p50 in ms, before | 22 | 57 | 30 | 47 | 7.2 | 5.2 | 8.1 |
| With IDs | 30 | 142 | 185 | 58 | 12.0 | 6.8 | 5.0 |

The median pair costs 4% more CPU, about 11 µs per write over the client and three replicas. The p50 was higher in six pairs of seven.
That machine was too busy to tell whether the IDs caused it, so it needs a run on an idle one.

The table has two generations of 131,072 results, each with a checksum. Eviction drops a generation, so it reads nothing.
A result takes about 22 bytes, and a full table 6 MB. Segment keys descend, so that a flush overlaps no older segment.

## How it travels

Each change batch's file carries the results after the receiver's end, up to the exporter's snapshot. The first batch has the whole table.
In the log entry they would have needed a size limit, and the mover a second kind of backlog. The receiver appends them, and looks nothing up.

Two paths bypass ordinary applies, and both needed work:

- The replay after the restore of a damaged range wrote each logged mutation, and then adopted its peer's digest. A repeated `Put` would
  have diverged silently. It now makes the same decisions as an apply. It cannot evaluate a condition on a restored key, so if its
  results' checksum differs, it discards them and a repair fetches them.
- Damaged metadata was simply deleted. The results are now copied, or, if they are damaged themselves, fetched by a repair. If every
  replica has damaged results, the partition cannot be moved until later writes have evicted them, and a write that needs them stops it.

## Evidence

`simulation.TestRepeatedWritesApplyOnce` runs each seed twice, and requires a violation when the stores forget their results.
`TestCountersEqualReportedSwapsThroughLeaderKillsAndMoves` has one counter whose attempts get different nonces, and requires that it
alone is wrong. The simulated counters at first passed without deduplication, because leader kills alone lost no response of a committed write.
