# The cluster version

## The problem

Each of the first three releases needed a stop of every node. The peer protocol accepted one number, `node.json` was raised at the first start, and
`catalog.Decode` stamped the binary's format on every snapshot. A canary could neither join nor go back. Worse, commit e38d108 skips a command that it does not know,
and applies one with an unknown field without that field, so a mixed group would have diverged silently.

## The design

Each catalog holds a version that only rises. Everything else follows it:

| | Version 4 | Version 5 |
| --- | --- | --- |
| Log entry | format 1 | format 5 for a command that version 4 lacks, `SetClusterVersion` included |
| Catalog | format 3 | format 5 |
| `node.json` | format 2 | format 5 |
| Peer call | protocol 4, and a header with the highest supported | protocol 5 |

A format's number is the cluster version, so the previous release's own error messages name the version that it lacks.

Two nodes talk if each supports the other's active version, and a node raises its protocol under the catalog's lock. **A node that sees version 5 therefore never reaches an
old binary.** That is why a proposer checks only its own catalog, even for a command to another group. A receiver that is still at 4 refuses as retryable.

The finalization is one command in the control group's log. Each poll raises a group that reports less. The same rule covers a control leader change, a group that was down, a forced recovery and
a rebuild. It runs before the directory is applied to a restored group, so that command has the rules of version 5.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Store the target in a control record, and activate a feature once every group has confirmed | e38d108 fails every load on an unknown record. After a restore a group is unconfirmed again, so the gate would close for the whole cluster. |
| Start every group at 4, and raise a new one through its log | A new cluster would refuse its features for the first second. The first snapshot takes the version from `Member.initial_cluster_version` instead, which reaches every founding member with the list that it already adopts. |
| Let `catalog.New` start at the highest version | A host replays its log from `catalog.New` at each start, so an upgrade would have changed its verdicts. |
| Let each group's leader require every member, as the control leader does | One dead member would keep a restored group at 4 for good. The leader refuses only for a live old member, which the command would stop. |
| Write `node.json` in the Raft loop | A full disk would stop the replica. Until the background write, the entry or snapshot in the log stops an old binary. |
| A separate worker that raises groups | The first implementation. It raced with `ApplyDirectoryOwnership`, whose rules differ between the versions. |
| Return an error from `move.Replica.Apply` for an unknown command | Existing hosts would ignore it, and serve stale reads. It panics. The node checks while it decodes, and exits with an error. |

A control group that is restored from old disks rises to the highest version that a data group reports. At first it did so unconditionally. But control nodes that start
without their volumes form a new, finalized cluster, which raises any empty group that registers with it; the real control group would then have cut off every old node.
It now waits until no live member runs an earlier release.

## Tests

- `previousrelease` compiles a driver into e38d108, which applies 300,000 random commands. The present catalog must give the same verdicts, effects and bytes. With equal weights
  for the kinds, 100,000 commands had 3 commits of a move and no release; weights that differ for each seed give 84 and 14. The same test requires a gate for each new field of a command, which it
  finds by number: a comparison of names failed at once on a renamed message.
- `TestRollingUpgradeAndRollbackUnderTraffic` upgrades, rolls back and upgrades nine processes. In its first two runs, on four cores and tmpfs, no request failed and the longest write gap was 238 ms, which is one election.
- Its first version did not check that a repair was still running when it killed the follower. It now limits the rate, and requires a lagging store at the kill.
- In the first run of the test of refusals, the finalization won a race with the join of an old node, because `node add` returns before the join. The join was refused, as intended.

The simulator has no finalization. Its one decision is the pure `ListUpgradeBlockers`, and the control tests inject each fault at each of its three commands.
