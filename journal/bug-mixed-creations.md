# A restored range of a dropped partition was joined to its successor

**Found by** a model-run tester. A split partition was dropped, loaded and split again. One group was restored from earlier copies, and the control group was rebuilt. `export` returned ranges of both partitions.

**Cause.** Under old records, claims conflicted only if they shared a key.

**Fix.** Every operation on a partition precedes the next creation of its name. So two claims also conflict if one has an ID below the other's known creation (`creationSpan`), and the usual ranks decide.
A catalog knows the creation of a store that began in its group, and at cluster version 6 it stores the ID with each creation, load and move.

The simulation now requires that the served ranges are from one creation. Without the fix, the first seed with rebuilds that showed it was 4,355, so a new kind of run begins after a recreation.
Seed 18 of those shows it, and 8,000 of them found four more ways:

| Seed | Fault | Fix |
| --- | --- | --- |
| 2382 | An unfinished split applies to the restored range, and gives its upper part a current ID. | The comparison uses the store's first ID too. |
| 118, 4863 | That split applies after the survey, and confirmed records assign the part. It needs no rebuild. | The recovery suspends the ranges that the survey lacks. A second survey was not enough: a suspended parent can still split. |
| 4738 | The successor's only range is in a cutover, so nobody claims it. | An incoming copy reports its creation. |
| 4360 | A rebuild has seen only the dropped partition, and a restore then brings a range of the successor. | That range is quarantined. The check for lost parts exempts it. |

**What remains.** The successor must have one range that shows its creation. One that was last moved before cluster version 6 does not: `TestKnownIssueOldRecordsJoinCreationsAfterMovesAtClusterVersion5`.

**Tests.** `TestOldRecordsJoinNoRangesOfDifferentCreations`, `TestRandomFaultsAfterARecreation` and `TestSeedsAfterARecreationThatHaveFailed`.

## An inferred creation was stored as a known one

A model-run tester rebuilt the control group without the group that had the lowest range of a partition from cluster version 5, and moved another range. The missing group returned, and the next rebuild quarantined its intact range.
The first rebuild had taken the lowest ID that it saw for the creation, and the move had stored that as known, above the returning range's ID.

A rebuild now sets `is_creation_unknown` if a partition has a gap and no range that knows its creation, and its moves then carry no creation. Until the next rebuild, such a partition has the limit under "What remains".
The test is `TestMoveAfterARebuildWithAGapCarriesOnlyAKnownCreationID`.
