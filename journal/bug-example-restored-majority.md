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

## Images on other machines

A block snapshot keeps the creation time, and an image of a whole machine also brings its own marker directory. `log.birth` therefore now also holds a hash of
`/etc/machine-id` and of the firmware's machine UUID. `TestMajorityOfImagesOnOtherMachinesIsDetected` read the earlier value before that. Real nodes with another
`/etc/machine-id` waited too; the test machine has no UUID, so that half is untested. Taking a missing persistent marker for another machine was rejected: it
misses whole images, and stops every group whose `/var/tmp` a reboot empties.

## What stays an assumption

No rule can detect images that are restored on the same machines. Take two histories that are
equal up to a moment at which A and B are imaged, and C is cut off or down:

1. A and B lose power at that moment, and start again.
2. A and B acknowledge a write, are restored from the images, and start again.

Every byte that A, B and C can read is the same in both, except for clocks, and the first outage can be as long as the second. So a group that serves in the first
history serves the earlier value in the second. Only a witness outside the group could tell them apart, and the example has none.

The remaining choice is to serve in neither. That was tried, by counting every rebooted log as a copy. It ends the wrong answer, but not the loss, which the restore
has caused. It also makes every power loss of two nodes an outage until an operator confirms it, and so failed the four tests of such recoveries that were run.
It was not kept. The bulkmover node has the same limit if its control group is restored too.
