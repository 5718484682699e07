# A restored majority of the embedded example served old values after a reboot

Found by a model-run review of [the fix for one old disk](bug-example-old-disk-votes.md).

## How it showed

Two nodes acknowledged a write while the third was down. Both were restored from backups and rebooted. A read returned the earlier value with
status 200.

## Cause

The only evidence of the write was in the two nodes' markers, which are in memory. The bulkmover node also asks its control group, and the example has none.

## Fix

Two more markers survive a reboot. The first fix had rejected both, because neither can prove a disk current. They can prove one old, and are used
only for that:

- A copy of the marker in `-marker-directory` (default `/var/tmp`) raises the vote floor. It exposes any restore of the data directory or its volume on
  the same machine.
- `log.birth` holds the creation time of the log's file. It exposes copied files on any machine. While the logs of a majority are such copies, they wait
  for the operator.

A model-run test found two routes that need no reboot. A backup that was restored to another path discarded the marker, so the persistent one now
applies to any path, unless the log has a later entry than the marker. Requiring `log.birth` for that missed the backups of earlier releases.
A start with empty directories formed a new group and replaced the markers, so a node now refuses that until its markers
are deleted. Letting the new group begin after the replaced term was a failed attempt: it then overwrote each intact disk that returned.

Rejected:

- Trusting the persistent marker as a proof: one restored machine image would then lose writes.
- Inode numbers and change times: a remount or a recursive `chown` changes them, and an ordinary power loss would then need an operator.
- Syncing the persistent marker: it adds a sync to every append. Without that, a power loss can lower it by the kernel's write-back delay.

## Test

`TestRestoredMajorityIsDetectedAfterAReboot` in examples/embedded has one case for each marker. Both read the earlier value before the fix, as did
`TestRestoreToAnotherPathIsDetected`. `TestEmptyDirectoriesReplaceNoGroup` covers the empty start.

## Cost

One more unsynced write for each append. Moving the directories of a majority to other machines at once needs the operator's acceptance.
So can a return to a group after another group has used its addresses.

## Still open

A majority that is restored from block snapshots, with its marker directories restored or lost too, has exactly the state of one that lost power at the
time of the snapshots. No member can detect that. `TestKnownIssueMajorityOfRestoredMachineImagesIsServed` shows it.
