# An interrupted accept-restore excluded the current disk

Found by a model-run test of the store.

**Symptom.** Two nodes ran on backups from before the replacement of the third, whose successor ran on a current disk. `group
accept-restore` was interrupted in its first 3 s. The group went on from the backups, without the successor's writes.

**Cause.** The cancelled context failed every call to the nodes, which counted as their being down, and the restore was then
stored regardless. `--lost-groups` skipped its check for a leader in the same way.

**Fix.** Neither decision is stored once the request has ended. A node that the selection depends on is also asked repeatedly for
3 s, not once.

**Test.** `TestInterruptedAcceptanceChangesNothing`.

**Cost.** The command takes 3 s longer if the disks have different members and a node is down.
