# A full follower never learned of the drop that would free its disk

**Found by** a model-run test of repairs.

**Symptom.** Ordinary writes filled one follower's disk. After the partition was dropped or moved away, that follower kept it, and lagged for good.

**Cause.** A full follower appends no writes, and the entry that removes the store came after them.

**Fix.** Such a follower asks its leader which of its stores are gone, and deletes those at once. The leader answers from a linearizable read, and only if the follower's catalog is an
earlier state of its own. A snapshot would also have carried the news, but needs space itself and makes every other store lag.

**Test.** `TestFullFollowerDeletesADroppedPartition`. **Cost.** One call a second while a follower is full.
