# `node export` could not export a kept copy

**Found by** a model-run test of the operator's procedures.

**How it showed.** A partition moved with `--keep-source`, and its destination was then restored from older disks. `node export` said that
the source had no complete copy, and the documented next step, a drop, deleted the only one.

**Cause.** The export listed partition records. A kept copy belongs to its move's record.

**Fix.** It also lists the store of each committed move that has not released it. One partition can have several copies, so the newest is
the default and `--kept-by` selects another. Listing them by default [was a mistake](bug-node-export-lists-moved-partition.md). The procedure in `docs/lost-quorum.md` exports before it drops.

**Test.** `deploymenttest.TestNodeExportReturnsKeptCopy` listed no copy before the fix.

**Cost.** The list has one more column, and can name a partition more than once.
