# `node export` listed a moved partition as the group's own

Found by a model-run test of the store.

**Symptom.** A script that rebuilds a lost group exports each listed partition, drops it and imports the export. If the group had
kept the copy of a moved partition, the script replaced the live partition of another group by that old copy. Every command exited
0.

**Cause.** [The export of kept copies](bug-kept-copy-not-exportable.md) added them to the existing list, and selected one by its
name alone. Only a warning and a new column marked it.

**Fix.** A kept or superseded copy is listed only with `--old-copies`, and exported only with `--kept-by` or `--superseded`.

**Test.** `deploymenttest.TestNodeExportReturnsKeptCopy` asserted the export without a flag. It now asserts the refusal and the
shorter list.

**Cost.** One more flag.
