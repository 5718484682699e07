# Some file copies passed as originals

**Found by** a model-run review of the project's records.

## How it showed

A group and the control group that were restored from file copies served their earlier state without a warning, in two cases: the copies were taken under the third release, or the
file system has no creation times and the copies reused their originals' inode numbers.

## Cause

`origin.Record.DetectChanges` can only refute. It took a missing `log/origin` for an original, and an inode number does not identify a file.

## Fix

A log that its sync marker does not prove gets a second check, `DetectCopyByFileTimes`.

| Case | Option | Result |
| --- | --- | --- |
| No record | Count every such log as a copy | Rejected. A power loss between the installation of the new binary and its first start would need an operator. |
| | **Look for times that no original has** | Chosen. The log's generation is a clock reading from after its directory's creation, so a later directory is a copy (`cp`, `tar`). So is a file that is younger than its last modification (`rsync -a` into the existing directory). |
| | Compare change times with modification times | Rejected. A recursive `chown` would look like a copy. |
| No creation times | Count every such log as a copy | Rejected. Each power loss would need an operator. |
| | **Store the change time of `log/origin` in a second file** | Chosen. No program can set that time. The first file keeps its format, so the fourth release still reads it. |

The start replaces the generation, so it first stores a positive result as an empty record.

## Cost

A group needs `group accept-restore` after a power loss of a majority, although its disks are current, in these cases:

- Without creation times, if `log/origin` has had a `chown` or `chmod` since the node's last start, or that start was of an earlier release.
- At the first start after the third release, if the directories were moved by copying and no host has restarted since.

## What remains

A copy without a record that overwrites every file of the log in place keeps all creation times, and passes (`origin.TestKnownIssueCopyWithoutARecordThatOverwritesEveryFilePasses`).
Its files have the times of an original that was written later, or had a `chown`, and the third release stored nothing else to compare with. It takes a log that has deleted no file since the copy.

## Tests

`TestUpgradeAtAPowerLossNeedsAnOperatorOnlyForFileCopies` runs the third release. `origin.TestCopyWithoutARecordIsDetected` and `origin.TestCopyWithoutCreationTimesIsDetected` have each rule.
The last one hides the creation times that `statx` returns; no test ran on such a file system.
