# A fenced node could not rejoin while its peers waited for its block

Found by a model-run test of the store.

**Symptom.** One node came back from a backup, or with a damaged log. Its peers lagged, because they lacked a block that only its store had intact.
It stayed fenced, and the block or the whole partition stayed unreadable, in four runs of four.

**Cause.** Every change of the voters needed a majority with current stores. A join begins by retiring the old replica ID, and a fenced node exports nothing.
The same condition kept an empty disk from starting its copy while a peer was in repair.

**Fix.** Only a removal takes stores out of the group, so only it needs current stores. A retirement and a promotion need a majority that follows the log.
The retired ID could not vote any more, because its node had already reported another. The simulation follows the same rule.

**A regression.** A model-run test of this fix started the node with the only store once with an empty directory. That retired its replica, so its own disk could no longer
replay the log, and the partition stayed unreadable. A check on the joining node missed the case in which it starts before its peers. The request now lists the node's
stores, and the leader retires no replica while a store is current on no member and is not in that list.

**Tests.** `scenario.TestOldDiskRejoinsWhileItsPeersWaitForItsBlock` and `TestEmptyDirectoryDoesNotRetireTheReplicaWithTheOnlyStore`.

**Cost.** As before, an empty disk cannot join while a partition is lost on both other nodes, until that partition is dropped.
