# Restores stopped a partition for longer than its damage required

Found by a model-run review, as a regression of [the fix](bug-restored-copy-answers-unverified.md) that keeps a restored copy from
serving until its rescan has ended. That rule is unchanged.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| With a block that is damaged in every replica, each restored the intact rest of its table. That added no record, and stopped all three. | A store records the offsets of its failed reads. It restores a range only if some copy can export a key of a failed block. | `scenario.TestBlocksDamagedInEveryReplicaStartNoRestore` |
| The last serving replica restored its damage while the others rescanned. | It waits while a majority rescans and knows of no damage. | `scenario.TestLastServingCopyPostponesItsRestoreWhileItsPeersRescan` |
| Each damaged table that a rescan met started it again at the first key, so n tables cost about n/2 scans. | The digest is a sum, so the next scan begins where the last one failed, and wraps around. | `TestSummariesThatDamageFailsReadTheStoreAboutTwiceInTotal` (5.8 scans before) |
| Pacing could slow a rescan to 2 MiB/s, which is 11 days for 2 TB. | It has a minimum rate of 128 MiB/s while no undamaged peer serves the partition. | `TestRescanHasAMinimumRateOnlyWhileNoCopyServes` |

Skipping the pieces that add no record had been rejected, because the rest of a table would stay damaged after its last block was recovered. The
rule is therefore on failed blocks: a range without any is restored as before. So is that of a copy which a write has stopped, because a point
read can fail on a key next to a damaged block.

With separate processes and 100 lost blocks in 10 MB, one run each of 60 s: before, each replica made 101 restores, and reads of intact records failed
until second 19. Now there is no restore, and none of 253 reads failed.

**Changed tests.** `TestRecordsBesideABlockDamagedInEveryReplicaAreServedAfterAComparison` needs a restore, so each replica now has a second,
recoverable block. Its assertions are the same. The former known issue's four blocks are now 400 records apart instead of 100, so that the log names four ranges.
A model-run review found that `TestOnlyUsableCopyServesTheRecordsBesideItsDamagedBlock` no longer reaches `isOnlyServingCopy`, which now has no test.
A version that also damaged a Bloom filter never logged that guard's error, and was dropped.

**Cost.**

- A table with a lost block stays whole, so it keeps more keys from being compacted.
- A restore first fetches its first failed block once more.
- The keys of a postponed restore are unreadable until a peer's rescan ends, as all keys were before. A majority has them meanwhile.
- During such an outage, the minimum rate can raise the latency of the node's other partitions.
- Replicas with different block boundaries still restore the few keys at the edges of a lost block, and rescan.

**Still open.** The partition is unavailable for one rescan if all its replicas restore at once, or if a write needs the last one's damaged block.
So it is if one replica is down and both others restore: postponing would then leave a block on one disk for hours.

**Not built.** Refusing only the restored keys needs those ranges in the stored state, a check in every read and write, and a proof that the
restore has cut no other table.
