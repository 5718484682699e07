# New writes hid a revert of running machines

**Found by** a model-run review of the project's records.

## How it showed

A group whose machines are reverted with their memory stops at the next poll only if its leader's log is below the control group's record. If new writes took the log past that index first, in the same term,
the lost writes were never noticed.

## Cause

The poll compared only a term and an index, and a reverted leader keeps its term and reuses the indexes.

## Fix

Each poll repeats the index that the leader reported for itself in the previous one. The leader remembers the highest index that it has reported. One process leads a term, so a leader that is shown a higher
index of its own in its present term has lost its memory, however long its log is. It and its peers repeat their admission as before, and compare the record with the remembered index instead of the end of their logs.
The new fields are only in messages, and an earlier release ignores them, so no cluster version is needed.

| Option | Result |
| --- | --- |
| A random ID in each answer | Needs a bounded set of IDs in the leader, and gives the admission no index to compare. Not built. |
| Compare the remembered index with the stored record | Rejected. A deposed leader's late answer can raise the new leader's entry, which would stop a healthy group. |
| Repeat the answer to any status request | The first version. With a build whose leader forgets its answers, the group restarted and went on: the record lacked that answer's index. |
| **Repeat only an answer that the record includes** | Chosen. With that build, all three nodes were fenced in 2 runs of 2, and served again after `group accept-restore`. |

## Cost

A revert that loses no write can now need an acceptance too, if the snapshot lies between a write and the poll that reported it.

## What remains

- The group gives old answers, and acknowledges writes, until the poll. Its nodes have the state of a paused group, so only a call to another group for each request could prevent that.
- A log that has reached the record still passes if the control group's leader changes before that poll (`replica.TestKnownIssueRevertedLogThatHasReachedTheRecordPassesTheFirstPollOfASession`), or the group's own does.
  It also passes if the leader answers another status request first, or if the record has later indexes only for the leader, so that its peers elect a new one.

## Tests

`replica.TestForgottenAnswerExcludesLogsThatHaveReachedTheRecord`, `replica.TestLeaderAcceptsItsOwnAnswerAndThoseOfOtherLeaders` and `logprogress.TestPollRepeatsTheLeadersAnswerOnlyInItsHistory`. No test reverts a real machine.
