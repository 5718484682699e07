# Copied files, stale markers and reverted machines

## The problem

A model-run audit of the third release got old values from it in three ways, each reproduced with real processes:

1. A data group and the control group were restored with `cp -a`, as the manual recommended, and their hosts rebooted.
2. One node was copied, ran once with another `$RUNTIME_DIRECTORY`, and was restored. Its first sync marker still matched the copy.
3. A group's machines were reverted with their memory. They never started again, so nothing compared them with the control group's later record.

We had [proved](bugs/old-disks.md#rollback-of-every-disk) that the first cannot be detected. The proof assumes identical disks, which file copies are not.
The embedded example already [used that](bugs/example.md#example-restored-majority). Package `move/origin` now has its check, for both.

## Copied files

A log whose files are a copy is unproven, whatever its marker says. A copy may start beside a leader that needs no vote from it, or once every voter
has answered and the copies are no majority: each committed entry is then in an original. So one node at a time can move to a new disk.

| Option | Result |
| --- | --- |
| The creation time of `node.json`, or of the log's directory | Misses `rsync`, which leaves unchanged files alone, and `cp` over existing files. Not built. |
| **A file that holds its own creation time, and is replaced at each proof** | Chosen. A backup from before the latest start then never matches, however it is restored. It costs two syncs at a start. |
| A file's change time | A recursive `chown`, as Kubernetes does at a mount, would look like a copy. Not built. |
| Counting another machine as a copy, as the example does | Not for the node. Volumes that are attached to new hosts, or a new container image, would need an operator, and the manual promises otherwise. The node has the control group as a witness; the example has none. |
| Nothing on a file system without creation times | It now uses the inode number. A copy can reuse one, and some network file systems change them; the latter only costs an acceptance. |

The record can only refute, so it needs no cluster version. The third release ignores `log/origin`, and an outdated record at worst
makes the original count as a copy once. A backup that the third release made has no record, and a peer of that release does not report being a copy.

**Cost.** Moving a majority's directories at once by copying their files now needs `group accept-restore`.

## Stale markers

The first rule covers file copies. A block-level image beside a stale marker needs a second: a marker proves only a log that it has followed without interruption.

| Option | Result |
| --- | --- |
| One fixed path for each node | There is none that every user can write safely, and `/dev/shm` is often private to a container. Not built. |
| A revocation file in `/dev/shm`, which any user can create | It leaves a file at each reboot, and `RemoveIPC` deletes it. Not built. |
| **The log stores its marker's path, and deletes that marker before it uses another** | Chosen. If it may not, as after a run as root, the node refuses to start and names the directory. |

Writing the test showed a sibling. An old image that starts without its marker appends records, and could pass the marker's offset before it saw
that marker again. Each unproven start now takes a new generation. A marker on another host cannot be deleted, so an image that returns there stays in the assumption.

## Reverted machines

Each poll carries the record. The leader compares it with its log after a majority has confirmed it. Raft then guarantees that it has every
recorded entry, so no lag can cause a false result.

| Option | Result |
| --- | --- |
| Each running replica calls the control group | One call and connection for each node. [Rejected before](old-disks.md). |
| Only pass on each replica's recorded state, and fence those below it | The first design. If only the leader's state was recorded in time, the other two elect a leader and readmit it. It also misses a restore or rebuild since the snapshot. |
| Fence every member of such a group | A member that only lagged would be fenced, and the return of the current disk would not end the outage. |
| **The leader and its peers repeat their admission** | Chosen. Admission already decides all of these cases. The members also store their recorded states first, in case they cannot call the control group. |

This shortens the fault to about one poll, and does not end it. A group that writes past the recorded index before that poll needs [another check](bug-revert-hidden-by-writes.md).

## Tests

`TestMajorityOfFileCopiesWaitsUntilAccepted`, `TestEachNodeInTurnMovesToANewDiskWithoutAnOperator` and `TestRunningGroupBelowTheControlRecordStopsServing` run processes.
`replica/stale_marker_test.go` and `replica/rollback_test.go` have each rule by itself. No test ran on a file system without creation times, or with a real virtual machine's snapshot.
