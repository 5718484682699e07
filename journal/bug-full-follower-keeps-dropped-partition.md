# A full follower never learned of the drop that would free its disk

**Found by** a model-run test of repairs.

**Symptom.** Ordinary writes filled one follower's disk. After the partition was dropped or moved away, that follower kept it, and lagged for good.

**Cause.** A full follower appends no writes, and the entry that removes the store came after them.

**Fix.** Such a follower asks its leader which of its stores are gone, and deletes those at once. The leader answers from a linearizable read, and only if the follower's catalog is an
earlier state of its own. A snapshot would also have carried the news, but needs space itself and makes every other store lag.

**A second bug.** The first version replaced the deleted copy with an ordinary one, whose repair created an empty store at once, and the next answer deleted that again, every second.
The test passed only when a poll fell between the two. Now the replacement is lagging and opens nothing. It cannot be left out, because readers expect a copy of each store in the catalog.
Nor can it wait forever, because a forced recovery can discard the removal. So it resumes when the catalog has a new term or a snapshot. The test now checks that the store stays deleted.

**Test.** `TestFullFollowerDeletesADroppedPartition`. **Cost.** One call a second while a follower is full.
