# A third rebuild called its own disks replaced

**Found by** a model-run tester. The rebuild began while no data group had a leader. Their acceptance then failed, with the advice to stop the new control nodes.

**Cause.** The rebuild took the previous ID only from leaders, and so allocated a lower one than the groups had adopted.

**Fix.** Waiting nodes report the ID in their logs. A group that was down can still have a higher one, so an unfinished rebuild then advises its repetition.

**Tests.** `TestRebuildFollowsTheLatestOneInAWaitingLog` and `TestUnfinishedRebuildThatIsReplacedAdvisesARepetition`.
