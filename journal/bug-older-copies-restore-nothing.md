# An older copy with the only intact block was not used

**Found by** a model-run test of the store.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A write to a damaged block stopped two replicas. The third returned intact behind the truncated log, and the partition stayed down. | Its repair waited for a peer that had applied the write. The peers asked only usable copies. | A copy exports to range restores until its repair first changes it. Afterwards it supplies [candidates](bug-intact-block-in-unusable-copy.md). |
| After a cancelled reverse move, the source's copy restored nothing. | It no longer had the committed digest. | It supplies candidates, which the receiver's digest proves. |
| The same after a repair of each destination replica | Their change indexes no longer reached back to the cutover. | The same. A restore whose older chunk fails to apply continues without it. |

Mapping a kept copy's checkpoint to an index of the destination would spare the scan, but covers only the second case.

**Tests.** `TestReplicaThatAwaitsARepairSuppliesTheBlockThatStopsItsPeers` and `TestKeptCopyRestoresABlockAfterACancelledReverseMove`, in `scenario`.
All three original cases passed in one run each.

**Cost.** The last two cases need two scans of the store before the block is readable.
