# One failed sync made a partition of the embedded example unreadable

Found by a model-run test of the example.

## How it showed

`msync` failed for 3 s on two or three members, as on a full thin-provisioned pool. The nodes kept running. From their next start at the latest, each
reported that its records did not match its digest, and no repair had a source.

## Cause

Badger adds a transaction to its memtable before it syncs it, so a commit that returns that error is visible. The library retried the write. The retry
read the new values as the previous ones, and the digest omitted the whole batch.

## Fix

A failed commit ends the process, unless Badger has refused it before writing. That covers transactions, the batches of a chunk, and the flush for a
read-back. At the next start, the state and the records come from the same transaction. `move/host.go` states the duty.

Reloading the state and continuing was rejected: the kernel can drop the pages whose write has failed, which leaves a gap before later commits.

## Test

`TestFailedSyncEndsTheProcessAndLeavesTheStoreIntact` in examples/embedded/moves fails `msync` with a seccomp filter. Before the fix, the store then opened as
damaged. The original reproduction passes with three and with two affected nodes.

## Cost

A node needs a restart after a failed sync.
