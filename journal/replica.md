# Where a partition's lifecycle lives

## Problem

The starting design kept each partition's lifecycle state (serving, frozen, incoming) in its own store, and checked it there at
apply. A store can lag: it may wait for a staged file or be under repair while the log goes on. Writing out the cutover for such
a replica showed two difficulties. An abort has to bypass the waiting store, so the state would exist twice. And a repair would
have to adopt a peer's lifecycle state and then reach the same verdicts on replay.

## Options

None of these was measured; they were compared by the number of states that a replica can be in.

1. Lifecycle in the store, aborts through the catalog. Two places decide whether a write applies.
2. Lifecycle in the catalog alone. The Raft loop applies every entry to the catalog, in order and in memory, and passes only
   accepted commands to a store. Each write then costs a map lookup on the loop.

## Choice

Option 2. No verdict depends on the content of a store, so a replica with a lagging store decides exactly as the others do, the
catalog is a pure state machine that the simulation runs unchanged, and a Raft snapshot is the catalog alone. The cost is that a
read cannot check ownership on the snapshot that it reads. It checks the catalog before and after the read, and fails unless store
and epoch are the same.

## Related choices

- **One apply queue per store.** Past 128 MiB in all, or 8 MiB for a lagging store, a queue keeps only log indexes and reads the
  commands again. A queue that blocked the loop would have let bulk data delay foreground writes.
- **Entries carry their proposer's term** and are ignored in any other. When an entry of a later term applies, every earlier
  proposal that has not applied never will, so its client gets a retryable refusal and not an unknown outcome.
- **Asynchronous storage writes.** The loop does no disk I/O, so heartbeats and ReadIndex rounds continue during a sync. An entry
  is applied only once it is durable locally, so a slow sync on the leader still delays reads of a partition that is being written.
- **The snapshot sent to a follower is the present catalog**, not the stored one. The stored one can predate a new learner, and
  raft ignores a snapshot that does not list its receiver.
- **The control group's records are an ordinary partition.** They get the log, repair and power-loss tests of every other one. The
  first start on real processes failed here: the partition was created in the first read, but a new leader begins with a write.
