# A restored backup of the embedded example voted and answered

Found by a model-run review of the example.

## How it showed

Two nodes acknowledged a write. One was restored from a backup, and elected the third while the other was down. A read returned the earlier value with
status 200.

## Cause

A node trusted any log that had valid checksums.

## Fix

The design is [that of the bulkmover node](bug-old-disk-votes.md). A marker in `/dev/shm` holds the highest term and log position that the node has
synced. A node without a marker takes the highest of all other members instead, and waits for them. It then enters that term with its vote spent, and
supports no candidate whose log ends earlier, itself included.

Waiting for all members at every start would need no marker, but a group with one lost member would then not survive the restart of a process. Inode
numbers and change times were rejected, because a block snapshot keeps them. The marker is named after the node's address and not its directory:
otherwise a return to an earlier directory would find that directory's outdated marker.

A peer of the earlier release reports only its term and last index. The first fix ignored that index, because during an election the two form a
position which no log has. A model-run test then lost a write in 5 of 5 rolling upgrades: it followed the printed steps, and two copies of a lagging
directory elected one of them. That position now limits the node's votes. It is neither stored nor passed on, so a restart ends one that no log
reaches (`kv.TestPeerOfTheEarlierReleaseRaisesTheVoteFloor`).

The same test found that [one damaged node stopped its rebooted peers](bug-example-power-loss-with-damaged-node.md).

## Test

`old_disk_test.go` in examples/embedded, on real processes. Each of its four tests read the earlier value before the fix.

## Cost

One write to memory for each append. After a reboot or the upgrade, a node needs every other member or an operator.
[A restored majority](bug-example-restored-majority.md) needs further markers.
