# Two repairs in the embedded example waited for each other

Found by a model-run test of `accept-records`.

## How it showed

Both followers differed from the accepted leader. Neither repair started, and the partition kept one usable copy.

## Cause

The example could replace a store only in place, which the library permitted only after two peers had verified theirs. Any two wrong stores had that effect.

## Fix

Deleting one follower's database did not help, because its log rebuilt the same store. A manual copy of the leader's directory did.

The library now [fills a store with another ID](bug-full-repair-deletes-first.md), so a repair needs only one peer. Two key ranges for each store
in the example worked too, and were removed because they helped no other host. Letting one verified peer permit the deletion was rejected, because
that deletes a copy before its replacement exists.

## Test

`TestTwoWrongStoresAreRepairedFromTheThird` in examples/embedded, which timed out before, and `SupersededStoresAreKept` of `movetest.TestStorage`.

## Cost

A full repair needs disk space for both copies, and waits without it. Existing stores keep their keys.
