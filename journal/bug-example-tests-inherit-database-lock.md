# Tests of the embedded example failed at random on a loaded machine

Found by model-run repetitions of the example's tests: once in eight runs, with two at a time on three cores.

## How it showed

A test opened a stopped node's database just after it had closed it, and got "Cannot acquire directory lock".

## Cause

Badger releases its `flock` only by closing the file. A child that a parallel test had forked shared that file until its `exec`.

## Fix

The test process forks nothing while it has a node's database open. The nodes are not affected, because each forks only before it opens its database.

## Test

A temporary loop opened and closed one database 150 times beside six goroutines that started processes. It failed before the fix, and passed after it.

## Cost

None.
