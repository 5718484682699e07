# A recovery at cluster version 4 deleted a copy after an unnoticed rollback

**Found by** the reconciler's simulation, whose checks exempted the case.

The control group quarantined a restored group's obsolete copy, and then sent `ApplyDirectoryOwnership`. If the group's disks were rolled back in between, the quarantine was gone, and
at version 4 that command deletes what the directory does not assign.

**Cause.** The protection rested on an earlier read by another group. The command's effect cannot change before the finalization.

**Fix.** The group's leader compares the command with its own catalog (`ProtectUnassignedCopies`). In the same term it first quarantines each owned copy that the command would delete, and it adds each
complete incoming copy to the revoked ones. A refusal would have been simpler, but would block a recovery for as long as the control leader runs a release that relies on the deletion.

**Test.** The exemption is gone from `TestRandomFaults`. Without the fix, 3 of its 3,000 seeds fail, and 10 of 60,000. The mutation that skips the quarantines now also turns the leader's protection off.

**Cost.** One linearizable read for each such command, at version 4 only.
