# A full follower never learned of the drop that would free its disk

**Found by** a model-run test of repairs.

**Symptom.** Ordinary writes filled one follower's disk. After the partition was dropped or moved away, that follower kept it, and lagged for good.

**Cause.** A full follower appends no writes, and the entry that removes the store came after them.

**Fix.** Such a follower asks its leader which of its stores are gone, and deletes those at once. The leader answers from a linearizable read, and only if the follower's catalog is an
earlier state of its own. A snapshot would also have carried the news, but needs space itself and makes every other store lag.

**A second bug.** The first version replaced the deleted copy with an ordinary one, whose repair created an empty store at once, and the next answer deleted that again, every second.
The test passed only when a poll fell between the two. Now the replacement is lagging and opens nothing. It cannot be left out, because readers expect a copy of each store in the catalog.
Nor can it wait forever, because a forced recovery can discard the removal. So it resumes when the catalog has a new term or a snapshot. The test now checks that the store stays deleted.

**A third bug.** The early removal required a proven log. After a reboot, the proof needs the leader's entries, and so the space that only the removal frees. Dropping the condition was rejected:
during the log's replay the catalog is behind its stores, so the leader could confirm the catalog while a store holds later writes that the leader's history lacks. An unproven follower now
needs two prefixes, each confirmed by index and term: the store's data is within its catalog, and its catalog is within the leader's, which has committed the removal. That kept a store
that is damaged, has a superseded copy or records no term. So the follower first offers the end of its whole log: if the leader has applied that, any store may go, as it would on a proven
follower. All stores stay under a leader of the third release.

**Tests.** `TestFullFollowerDeletesADroppedPartition`, `TestRebootedFullFollowerDeletesADroppedPartition` and those in `move/discard_test.go`. **Cost.** One call a second while a follower is full.
