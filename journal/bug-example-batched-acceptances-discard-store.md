# Two acceptances in one batch discard a correct store of the example

Found by a model-run test of the store.

**Symptom.** `TestPartitionWithReappearedKeysIsRepairedAndMovedOnceAccepted` failed once. A follower that had lagged began a full
repair, and another node's repair then waited for it.

**Cause.** Each acceptance read the surplus from the snapshot before its batch. The second therefore saw the surplus that the
first had deleted, and took it for a difference from the leader.

**Fix.** A surplus that the transaction has deleted counts as empty.

**Test.** `TestTwoAcceptancesInOneMutationKeepTheStore`.

**Cost.** None.
