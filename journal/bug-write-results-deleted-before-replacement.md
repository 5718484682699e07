# A replica deleted its write results before it had others

Found by a model-run test of the store.

**Symptom.** Two replicas had one flipped bit each, in different blocks of their write results, and the third was down. One stayed under repair, and a
repeated write then stopped the partition. With the third running and damaged too, every result was evicted.

**Cause.** A replica deleted all its results, and began a repair, if any peer reported no damage. That peer had only not read its block yet.

**Fix.** A replica always first collects its results from every copy, verifies them and replaces them atomically. If that fails, as when its peers
have evicted results that it still has, it deletes them only for a peer that has just exported all of its own.

Two more faults showed then:

- The collection failed if a peer was at a later log index, because its further results changed the checksum. They are now left out.
- The reproduction still failed, because its second bit was in the block of the store's state. A store that cannot be opened is superseded, and
  supplied only records. It now supplies write results too. One that has also lost both manifests does not.

**Tests.** `scenario.TestReplicaKeepsItsIntactWriteResultsBesideAPeerWithUndetectedDamage` and `scenario.TestStoreThatCannotBeOpenedSuppliesWriteResults`
failed before. My first version of the former passed without the fix, because both replicas found their damage at their start. Both variants of the
reproduction passed in one run each.

A model-run test of this fix found three gaps:

| Gap | Fix | Test |
| --- | --- | --- |
| An outdated peer, in the moment before its own repair, exported all of its results. It had none of the deleted ones. | The peer must have applied the replica's index. One that is behind also delays the eviction. | `scrub.TestOutdatedPeerJustifiesNeitherADiscardNorAnEvictionOfWriteResults` |
| A peer under repair was not asked, so the leader evicted results that it had intact. | An export that omits damage needs no log index, and every peer is asked. | `scenario.TestReplicaUnderRepairSuppliesWriteResults` |
| Any failed export, also a timeout, counted as a lack of results, and permitted the eviction. | The peer must report damage too. | `scrub.TestFailedExportJustifiesAnEvictionOnlyIfItsPeerIsDamaged` |

**Cost.** None in formats or the protocol. A replica with damaged results now keeps serving during their restore.
