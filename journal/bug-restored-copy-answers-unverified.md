# A restored copy answered before its rescan had ended

Found by a model-run test of the store.

**Symptom.** A restore that loses records leaves the maintained digest correct, so only the rescan finds it. Until then the copy
reported those keys as absent.

**Cause.** The first fix withheld answers only while a peer had a verified copy. Damage in all replicas, which is where restores
had lost records, leaves no such peer. Refusing in every case had been rejected, because no rescan can end while one block is lost
everywhere.

**Fix.** A copy that awaits a rescan always refuses reads and withholds write results. It still counts as durable, and a cutover
waits for the destination leader's rescan. If damage remains, the rescan reads the other records and subtracts them from the
digest. The result describes the unreadable records, and writes to other keys do not change it, so replicas compare it without a
common log index. A copy serves if a majority lacks exactly the same records, and no peer that answers lacks fewer. Up to four
rescans run at once, so a small partition does not wait for a large one. Two races are closed too: a read checked for a pending
rescan only after the copy could have stopped serving, and records written over damage were visible just before the state that
requests the rescan.

**A regression.** The only usable copy of a group restored the records around its damaged block from itself. No peer could confirm that, or finish
its repair, so the partition stayed unavailable. A copy that serves now skips a restore from itself while no peer is usable
(`scenario.TestOnlyUsableCopyServesTheRecordsBesideItsDamagedBlock`). One that has had a restore, lacks a block and has lost its peers still waits.
`node export` reads it.

A second one: with the same block damaged in every running destination replica, the cutover waited for a rescan that needed the source's block,
which is fetched only after the cutover. A move now aborts once no destination replica has been intact for a minute
(`mover.TestMoveAbortsIfDamageBlocksTheRescanOfEveryDestinationReplica`). Cutting over would stop the partition until the rescan ends.

**Rejected.** Refusing only the restored range misses a fault that cuts another table, as the known one did. Refusing until the
digest matches turns one lost block into the loss of the partition. Scanning before each restore would leave a damaged block
unreadable for hours, and checks nothing that the restore itself does.

**Tests.** `TestCopyThatAwaitsARescanAnswersNoClientWithoutAVerifiedPeer`,
`TestCopyWithLostRecordsServesOnlyIfAMajorityLacksTheSame` and `TestCopyThatAwaitsARescanAnswersNoClientAndCountsAsDurable`.

**Cost.** If every running replica has restored a range, the partition is unavailable until the first rescan ends, which takes
hours for 2 TB. With a block that is lost everywhere, a restart repeats that scan. The comparison is then no stronger than that of
digests: it misses a fault that removes the same records from every running replica.

The outage was [shortened later](bug-restores-prolong-rescan-outage.md).
