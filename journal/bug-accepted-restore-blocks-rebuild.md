# An earlier restore blocked a group's rebuild

Found by a model-run test of the store.

**Symptom.** Empty nodes ran beside a survivor whose group had accepted a restore. After the survivor's disk was emptied too, the
new group elected no leader, or refused every drop and creation.

**Cause.** The empty nodes had adopted the restore, and passed its count and its vote floor on to the new group. That waited for
entries and a fence which never came.

**Fix.** A restore belongs to one incarnation. A node without a log discards it once every member has forgotten the group, adopts
none from a node that knows no group, and forms a new group only when no member has one.

**Test.** `scenario.TestGroupIsRebuiltAfterEmptyNodesHaveAdoptedARestore`.

**Cost.** Such a node is opened once more.
