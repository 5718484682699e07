# Creating a partition deposed a healthy leader

Found by a model-run tester.

## How it showed

With 20 writes/s and default flags, a leader handed over for `late_flush` 20 s after `partition create`, although no flush was running.

## Cause

A replica keeps a truncation point until its peers have flushed it too. A store that is created after the point has flushed nothing, so it lowers the replica's durable index, and the
truncator requested the point's flush again. That flush covers only the stores that existed at the point. It succeeded at once, but the request ended only when the durable index
reached the point, up to 2 minutes later. A request that is 20 s old counts as a fault. An incoming move creates a store in the same way.

## Fix

A request ends when its flush succeeds, and begins only with a flush. A flush that hangs or keeps failing is still a fault after 20 s.

## Test

`TestNewStoreIsNoLateFlush` fails without the fix.
