# Two repairs in the embedded example waited for each other

Found by a model-run test of `accept-records`.

## How it showed

Both followers differed from the accepted leader. Neither repair started, and the partition kept one usable copy.

## Cause

The example could replace a store only in place, which the library permits only after two peers have verified theirs. Any two wrong stores had that effect.

## Fix

Deleting one follower's database did not help, because its log rebuilt the same store. A manual copy of the leader's directory did.

The example now implements `move.SupersedingStorage`. Each store ID has two key ranges, and one key selects the current one, so superseding a store is one
write. Letting one verified peer suffice was rejected, because it deletes a copy before its replacement exists.

## Test

`TestTwoWrongStoresAreRepairedFromTheThird` in examples/embedded, which timed out before, and `SupersededStoresAreKept` of `movetest.TestStorage`.

## Cost

A full repair needs disk space for both copies, and waits without it. Existing stores keep their keys.
