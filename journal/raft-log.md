# A Raft log of recycled segments

## The problem

Every write waits for a sync of the Raft log, which is also the stores' only write-ahead log. The sync must be
short while the same disk takes 200 MB/s of bulk data. The log must tell a torn tail from damage to entries that
were acknowledged, and must go on truncating on a full disk.

## Options

| Option | Result |
| --- | --- |
| Entries in a Pebble store | Not built. It writes each entry at least twice, and its compactions and write stalls would be on the path of every write. |
| One growing file | Measured below. Each fdatasync also commits the new size through the file system's journal. |
| **Segments that are written with zeros ahead of the writer, and recycled** | Chosen. A commit overwrites allocated blocks, so it changes no metadata. |

`BenchmarkLogSync` in `move/staging` commits 1 KiB entries one at a time, with no disk limit. Three
alternating runs on a shared machine, in µs:

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Growing file | 403, 459, 709 | 2,478, 1,458, 5,208 | 4,672, 4,759, 7,544 |
| Segments | 329, 293, 373 | 1,470, 1,267, 4,911 | 3,445, 3,064, 9,072 |

The median falls by 18 to 47%. The tails differ by less than the machine's noise. For commits beside bulk
writes, see [staging-writes.md](staging-writes.md) and [partition-store.md](partition-store.md).

## What recycling costs

- A new segment is written twice, first with zeros. That is synced in small steps, so a commit queues behind one
  step at most. Segments grow from 256 KiB to 8 MiB with the bytes ever written, so an idle log stays small.
- A recycled segment holds old records. A header's hash is seeded with the record's offset in the stream, and
  offsets only rise, so no old record is valid at its new offset.
- The file's size no longer marks the end of the log, and a power loss can keep any subset of the unsynced blocks.
  Each header therefore records the offset that was synced when it was written. An invalid record is corruption if a
  later header says that it was synced, and otherwise a torn tail. `Close` adds a record for that purpose. Damage to
  the last batch before a crash cannot be told from a torn tail.
- Recovery erases the torn records, which could otherwise join a later tail. It also writes the replayed tail again,
  because the kernel marks pages clean after a failed sync.

A failed write or sync is permanent: a later success would not cover the lost data. The next manifest's blocks are
allocated in advance, so that truncation can recycle segments on a full disk.

Memory is a cache of the last 8 MiB and one index element per 32 KiB of entries.

## Tests

`TestLogMatchesMemoryStorage` compares random appends, overwrites and truncations with raft's own storage.
`TestPowerLossAtEveryFileOperation` restarts the log from a disk image at each operation, and
`TestPowerLossDuringMove` in `internal/storage/partition` does so with a staging area and a store on the same disk.
`FuzzDecodeRecord` and `FuzzOpen` cover the decoders.
