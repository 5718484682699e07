# Two groups that an earlier release of the embedded example had formed overwrote each other

Found by a model-run test of [the group identity](bug-example-accidental-group.md).

## How it showed

An earlier release formed two groups at the same addresses, the second by accident. After the upgrade, the directories of the first returned one at a
time among the members of the second. Each lost its log to the higher term, and the records became unreadable.

## Cause

Only a new group chose an identity. Every upgraded group kept 0, so all of them matched.

## Fix

No node starts Raft without an identity. An upgraded log takes one only from a log that has had the same leader. The first fix had rejected a comparison
of logs, because two groups use the same terms and indexes. They do not use the same times: hashicorp/raft replicates each entry's `AppendedAt`, and two
groups at the same addresses never have leaders at once. Each member reports the first and last time of each term, and an overlap in one term is the proof.

New groups, erased nodes and upgrades now share one agreement: each member without an identity proposes a random one, takes the best one that it may, and
keeps it once every peer has reported the same. That replaces the choice by the lowest ID, and the exception for groups of mixed releases.

At first the spans were stored only at a start. A model-run test restarted an upgraded leader whose last entry was uncommitted: it then knew only that instant of
its term, and its peers refused it. They are now also stored before the first entry of each term (`TestSpansOfTermsAfterTheStartOutlastARestart`). Reading the
whole log at each start would let a damaged old entry stop a node before it has answered its rebooted peers.

Another model-run test gave one node the directory of a group that had run beside it. Their times overlapped, and the intact majority replaced its committed entries.
The overlap had assumed the same addresses without checking them. It now counts only if the stored memberships share an address; an equal first or last time counts
anywhere. A log whose first entry lists other member IDs is refused, as a snapshot already was (`TestOverlapWithAGroupAtOtherAddressesGivesNoIdentity`,
`TestLogOfAnEarlierReleaseWithOtherMembersIsRefused`). That fix skipped logs with an identity, so a neighbor that had been upgraded first still passed
(`TestLogWithAnIdentityReportsItsOwnGroup`). Two groups with the same IDs and addresses that ran at once, in separate networks, are still taken for one.

Rejected:

- Comparing single entries. During a rolling upgrade under load, the peers truncate every entry of the stopped node. A span outlasts the truncation.
- Comparing logs at every start, and assigning no identity. Any member that had been down for long would be refused, for the lifetime of the group.
- Letting the lowest upgraded ID choose. Two nodes that are upgraded at once can each see the other as not upgraded, or as not the lowest, and choose twice.
- Letting two overlapping logs serve without a third that they cannot recognize. If that is another group's, and one of the two is an old copy, writes are lost.
- Refusing only on a conflict. A small real group and an accidental one that has truncated its log have no index in common.

## Test

`TestDirectoryOfAnEarlierReleaseJoinsOnlyItsOwnGroup` in examples/embedded; its expected-to-fail form showed the deletion of the log.
`TestMembersAgreeOnAnIdentityOnlyWithinOneGroup` and `TestSpansOutlastATruncationAndARestart` in its package `kv`.

With binaries of bfa0e97 and `-snapshot-entries 32`, the original case left the partition unreadable before the fix, and lost nothing after it. Rolling
upgrades under writes, also of groups that had formed with mixed releases, lost nothing and needed no operator.

## Cost

A member that is behind all of its peers' logs at the upgrade, or an older backup, cannot be told from another group's, and waits for an operator. If all
members are upgraded at once, the whole group waits with it (`TestKnownIssueLaggingMemberStopsAGroupThatIsUpgradedAtOnce`).
Each term needs one more sync, and the first start after the upgrade reads the whole log.
A peer that still runs an earlier release reports no times, so a node whose peers all do is not checked. kv/known_issue_test.go shows this, and the groups in separate networks.
A member that runs a430dd1 with identity 0, and reboots, takes its upgraded peers for another group, and waits until it is upgraded too.

## Replaced by a group token

The comparison of times was a guess in two cases, and an outage in a third. It is deleted, with the estimated vote floor for peers of earlier releases.
A log with entries and no identity now does not start, and a peer that reports no identity counts as absent. The operator stores the identity, as
the group token, with `-set-group-token`. Logs that already have an identity keep it and need no step.

The first design was a flag of every start, like etcd's cluster token. It was rejected before it was built: the flag belongs to the process, so a wrong
directory that is mounted at the upgrade would adopt it. A separate command binds the token to the directory, once, while its node is stopped.
The cost is a stop of the whole group for an upgrade from the first two releases. The example lost about 100 lines.
