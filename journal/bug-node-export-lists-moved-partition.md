# `node export` listed a moved partition as the group's own

Found by a model-run test of the store.

**Symptom.** A script that rebuilds a lost group exports each listed partition, drops it and imports the export. If the group had
kept the copy of a moved partition, the script replaced the live partition of another group by that old copy. Every command exited
0.

**Cause.** [The export of kept copies](bug-kept-copy-not-exportable.md) added them to the existing list, and selected one by its
name alone. Only a warning and a new column marked it.

**Fix.** A kept or superseded copy is listed only with `--old-copies`. Demanding `--kept-by` for the export too was tried and
undone: an operator who names a partition whose only copy is a kept one must get it. That export warns of the copy's age.

**Test.** `deploymenttest.TestNodeExportReturnsKeptCopy` asserts the shorter list.

**Cost.** One more flag.
