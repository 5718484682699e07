# A late activation, and quarantines at cluster version 4

## Problem

A source commits a move, sends `Activate`, and is restored from disks that lack the commit. If it serves the partition again and the command then
applies, the key has two owners. The reconciler's simulation showed two forms:

- Under old records, a recovery kept the source's claim and revoked nothing.
- Under current records, a suspended move continues if its destination has prepared no attempt. A destination that is restored too has forgotten the attempt. It
  prepares a later one, and accepts the old `Activate` (seeds 101382 and 268858).

Reading the code showed a third that needs no late message. The destination's resolver kept a commit that it had read while it was unprepared, and repeated it forever.

## Options

| Option | Result |
| --- | --- |
| Require the exact prepared attempt | Rejected. A restored log repeats indexes, and the old preparation can arrive late too. |
| `Activate` names the source's history, and the destination stores that of the prepared attempt | Rejected. It is a stored field, so version 4 would stay open, and a late preparation defeats it as well. |
| Abort a move if both groups have been restored | Rejected. Two accepted reboots would discard a terabyte copy, and a later restore of the destination loses the revocation. |
| Every destination reads the commit from the source | Rejected. Each cutover would take another round trip, and would depend on connections in both directions. |
| **Only a restored or rebuilt destination reads it, while it is prepared** | Chosen. A later restore of the source finds it prepared, and so revokes the move. The check is the leader's, and logs nothing. |
| **A recovery under old records revokes the incoming moves of each name that it keeps** | Chosen, for a destination with its first history. |

The costs: a cutover into a group that was ever restored or rebuilt takes one more round trip, and waits while none of its members reaches a source replica. A leader
that has had no answer from the control group since its start behaves alike. At first that included every group that had never restarted, because a new log made no such call, and
`TestCommitReachesACutOffDestinationLeaderThroughAFollower` then failed with cutovers of 7 s. A restored group had the same delay, until its leader also asked its
followers to read the commit. Each read still begins while the leader is prepared. Under old records, an accepted reboot of a source aborts its moves.

## Quarantines

At version 4 a creation or a move deleted a quarantined copy unless its ID was at most `protected_through_id`. The first plan was a check at the proposer alone, which
races with a quarantine that is still in the log. The reconciler now sets that field to the highest ID, which even the previous release's catalog obeys. The
leader's check remains for the copies that the previous release has quarantined. Until the finalization such a copy cannot be discarded, so the group cannot take that name.

`ApplyDirectoryOwnership` now names the group's history, so it cannot cross a second restore. At version 4 it still deletes a store if an undetectable rollback
reverts the quarantine just before it. The guarantees assume that there is none.

At version 4 a recovery also deleted a prepared incoming copy that the directory did not assign, which was the only copy in 4 of 10,000 seeds. It now revokes that copy. The garbage
collection frees it once a later move has completed, and [a read has shown that its owner serves](control-starts.md#results).

## A restored source proves nothing

The simulation with splits moves more names at once, and 2 of its 100,000 seeds had two owners without a split in their cause:

- A source was restored as frozen, from before its commit, and its mover unfroze. The control group took that ended attempt for proof that there was no commit, and let the source serve. The old `Activate` then arrived.
- A source was restored with a commit that had since been reverted. It confirmed that commit to a restored destination, and its recovery then reverted it again.

Until its recovery has decided about a move, a source now logs no `Unfreeze` for it, and marks its answers so that they confirm no commit. The cost is that such a move aborts where it could have continued or completed.
