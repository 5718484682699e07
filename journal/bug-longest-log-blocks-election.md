# After a power loss, a node that could not dial blocked the election

**Found by** a model-run test of the consensus layer.

**Symptom.** Every host of a group rebooted. The node with one more entry accepted connections but could open none, and the other two never elected a leader.

**Cause.** An unproven log supports no candidate behind the longest log, because its extra entry cannot be told from a committed one that an old disk has lost. Only a leader
could send that entry.

**Fix.** After 5 s without a leader, a replica whose log is a prefix of the longest fetches the remainder over a connection of its own. It stops its Raft loop for that, and is opened
again. Its log is then equal to a peer's, and it has replaced and committed nothing, so every log still matches a leader's and keeps what it has acknowledged.

A timeout on the vote floor was rejected, because it lets an old disk lose writes. So was replacing a conflicting suffix: a leader that still counts those entries as matched could commit the wrong
ones. The group therefore still waits, and says why, if the logs of all other voters conflict with the longest.

**Test.** `scenario.TestLongestLogThatCannotDialBlocksNoElectionAfterReboot`, on real nodes.

**Cost.** None while a leader is elected within 5 s.

**Open.** `replica.TestKnownIssueLogThatConflictsWithTheVoteFloorCannotBeElected` shows the wait of one conflicting log.
