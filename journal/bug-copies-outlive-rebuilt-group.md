# Copies and records outlived a rebuilt or lost group

Model-run tests and reviews of moves and of the operator's tools found these. Each waited for a group that had lost the state that it was asked about.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A rebuilt source "retained" its copy for good, and could not be removed. | An answer without the move was taken for lag. | A linearizable read shows that the redirect is gone too. | `TestRebuiltSourceRetainsNothing` |
| An aborted move's copy stayed after the partition's drop. | Only the source, since rebuilt, delivered the abort. | Polls list incoming copies, and the control group discards those of partitions that were dropped or moved since. | `TestDropDeletesCopyWhoseAbortWasLost` |
| A source kept its copy of a dropped partition. | Its mover kept the lost destination's report, which had a higher index than any of the rebuilt group. | A completed move uses only the reports of live replicas, which also covers a restore. | `TestCompletedMoveFollowsRebuiltDestination` |
| A source kept its copy after the partition had moved on and its first destination was restored. | Only that destination told it of the later move. | The control group releases the copy once the destination has no record of the move and the present owner serves. | `TestSourceCopyIsReleasedAfterARestoredDestinationHasForgottenTheLaterMove` |
| A creation in a lost group blocked its name and the group's removal. | The intent could end only in that group. | It is refused during an outage. One that precedes the outage's detection needs the group's return or rebuild. | `TestUnavailableGroupIsRemovedOnlyByForce` |

Letting `group remove --force` end unconfirmed creations and drops was tried and undone. A model-run test showed that the group could return, and serve the partition beside a later one of its name.
The removal now reserves those names instead (control/reserved_names.go). The control leader keeps sending the removed group a drop of each, and frees them once
the group or its rebuild has applied it (`TestRemovalOfALostGroupReservesItsUnconfirmedNames`).

**Cost.** Each poll walks the group's catalog once.
