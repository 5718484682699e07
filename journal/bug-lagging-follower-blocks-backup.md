# One lagging follower kept a backup from copying in full

**Found by** a model-run tester, who cut a follower off until the others had trimmed the changes since the previous backup. The next backup failed as stalled.

**Cause.** The fallback waited until every live replica had answered that it lacks the changes. The follower never reached the requested index, and so never answered.

**Fix.** A majority's answer is enough, because a full copy is always correct.

**Test.** `TestBackupCopiesInFullBesideLaggingFollower`.
