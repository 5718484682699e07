# One state machine for a store's apply decisions

## Problem

The simulator never imported `storecopy`. It had its own queue, lifecycle and durability rules, so it could not find a
fault in the real ones, and each new rule, such as the digest check at activation, had to be written twice. The port
had drifted: it computed the durable index in another way, always kept commands in memory, and began a repair with
another `max_export_index`.

## Options

| Option | Result |
| --- | --- |
| Run `storecopy.Copy` in the simulator behind a store interface | Not built. It has goroutines, locks and timers, so a seed would not determine a run. |
| A machine that calls a host interface for I/O | Not built. The node would hold the queue's lock during I/O, and the Raft loop must never wait for it. |
| A machine that returns steps, and functions that advance a `StoreState` | Chosen: `internal/storemachine`. |

A command that was evicted from memory became a step of its own, `LoadCommands`. The simulator evicts 2% of commands at
random, which covers a path that it never had.

The hosts keep the records, the change index, file downloads and the timing of a repair. The simulator still models
exports, and lacks the omission of rewritten keys. The package imports `clusterpb`, whose generated services import gRPC.

## Results

2,000 random seeds (33.7 simulated hours) pass on the shared logic. One directed test failed, because its only seed no
longer cut a batch short; it now runs six seeds, of which four do.

Each rule was then deleted from `storemachine`:

| Deleted rule | Found by |
| --- | --- |
| The digest check at activation | the simulator |
| A divergent copy is repaired | the simulator |
| A disputed copy does not serve | the simulator |
| A repair ends at its peer's digest | the simulator |
| A missed command needs a repair | the simulator |
| A chunk's range is not covered yet | the simulator |
| A chunk's snapshot is recent enough | the simulator |
| A batch starts at the checkpoint | the simulator |
| Unflushed commands are not durable | the simulator |
| A batch's omitted writes are in the chunks | `partition.TestOmittedWritesAreNeverLost`; the simulator's 150 seeds miss it |
| A batch of writes ends at a sample's index | `storecopy.TestSampleIsTakenInsideABacklog`; the simulator misses it |
| A staged file is kept until it is durable | `storecopy.TestStagedChangeBatchIsKeptUntilAFlush`; not tried in the simulator |
