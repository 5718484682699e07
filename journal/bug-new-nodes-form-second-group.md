# New nodes formed a second, empty group

**Found by** model-run tests of the consensus layer and of the control group.

**Symptom.** Nodes that were to replace all members of a group listed only each other in `peers`, and formed an empty group with the same ID. The
control group adopted it. A second control group told half of the new clients that their partitions did not exist.

**Cause.** `formGroup` asked only the seeds.

**Fix.** A data group forms only once the control group has answered, and a registered one only from exactly its recorded voters. A control group forms
only if each `control` address outside `peers` answers with those same nodes. Redirects omit nodes that have been announced and have not joined.

**Test.** `TestNodeThatListsOnlyItselfFormsNoSecondGroup`. **Cost.** No group forms while the control group is down.
