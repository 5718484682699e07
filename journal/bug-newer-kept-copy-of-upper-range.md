# `status` named no newer kept copy of an upper range

**Found by** a model-run tester. A partition left a group and returned, was split, and its lower range moved on. The group was then restored from before all that, and served an old upper range.
`status` named no newer copy, so the operator moved the range, as the manual permits. That released the only copy of the later writes.

**Cause.** The comparison read the destination's record under the move's name, which is only that of the lowest range. The hint at kept copies in `partition list` compared names too.

**Fix.** Both use every range that has a key of the move. A range is older unless its store came with that move or a later one, or was split off from such a store.
The range's owning operation cannot decide that: a repeated split has a later ID than the move, and older records.

**Tests.** `TestStatusNamesTheNewerKeptCopyOfAnUpperRange`, `TestMissingUpperRangeNamesTheCopyThatAMoveHasKept`.

**Cost.** After a restore, and while the source keeps its copy, each round of the move reads every such range until it finds an older one.

**After a rebuild.** A model-run tester then lost the control disks too, and restored the group to before the split. The upper range's name had no entry, so the rebuild took the partition for dropped and tracked no kept copy.
It now also adopts the copy if the destination serves one of its keys from an earlier store: `TestRebuildAdoptsTheKeptCopyOfAnUpperRangeAfterARestoreToBeforeTheSplit`.
