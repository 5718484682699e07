# A rebuild waited after empty nodes had run beside the survivor

Found by a model-run test of the store.

**Symptom.** Two lost nodes were started with empty disks beside the survivor. When the survivor was emptied too, no group formed:
`no majority of the group answers`.

**Cause.** The empty nodes had learned the old members from the survivor, stored them, and taught them to it again. Each then
waited to join a group that no longer existed.

**Fix.** A node without a log forgets the group once every voter answers with a new replica ID and no log (replica/lost_group.go).
It then takes members only from a node with a log, and the new group forms once no seed reports the old one. The control group's
check of the recorded voters still applies.

**Test.** `TestGroupIsRebuiltAfterEmptyNodesHaveRunBesideItsSurvivor`.

**Cost.** None.
