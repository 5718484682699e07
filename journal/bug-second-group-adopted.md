# The control group adopted a second, empty group

Found by model-run tests of membership changes. Replacement nodes whose `peers` listed only each other formed an empty group with the
real group's ID. During the real group's next election a poll reached them. The control group took that for a rebuild, and forgot the
real nodes for good.

**Cause.** `pollGroup` recorded the membership and the incarnation of any answer.

**Fix.** The group's record now says which nodes vote. Another incarnation is accepted only if it consists of exactly those voters: each has
then given up its log, so the earlier group cannot continue. Any other answer counts as a failed poll, and is logged with the remedy.
Incarnation 0 is never a rebuild. Starting nodes receive the recorded voters, so that they can apply the same rule before they form a group.

**Test.** `TestOnlyRecordedVotersCanRebuildGroup`. **Cost.** A rebuild must use exactly the voters' IDs and addresses.
