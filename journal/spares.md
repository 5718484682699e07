# Spares and zones

## The problem

Nothing replaced a dead node, so a group ran on two voters until an operator had chosen an ID, issued a certificate and edited files. A power loss
of either survivor stopped the group meanwhile. With 243 hosts listed rack by rack, `cluster init` put all 81 groups inside one rack each.

## Where a replacement is recorded

| Option | Result |
| --- | --- |
| A control record for each spare and each assignment | Not built. It needs a gate, and a rule for each restore and rebuild of the control group, and it repeats what the group's catalog holds. |
| The spare first stores a reservation, and the group adds it afterwards | Not built. A reservation can be released only after a fence in that group, since its command can still be in the network. |
| **Only `ExpectMember` in the group's catalog. The spare stores the first group that names it.** | Chosen. A new control leader resumes from its polls, and the group completes a replacement without the control group. |

One leader reserves a spare until the group has shown the outcome of its call. The late call of an earlier leader can still announce the spare in a second group. The
spare's disk joins only one. The other group loses it as soon as the polls show that it has joined; at first it stayed there as a dead replacement, and delayed the next spare by `--replace-after`.
A fence in every group at each election would prevent the call, but one unreachable group would then stop all replacements. Such a call can also exceed `--max-replacements`, and so can a replacement that returns after it was taken for dead.

A spare learns its group from the control leader's answer, or from a status that the group's leader sends. The second finds a control node that has lost its disk, and with it all current addresses.

## Who measures the outage

| Option | Result |
| --- | --- |
| The control leader | Each of its elections restarts the ten minutes. |
| **The group's leader** | Chosen. Every member calls every other anyway, so an election restarts nothing. Only a leader that has itself restarted does. |
| The longer of both | The control leader cannot tell a restart of the group's leader from a short return of the node. |

My first rule for a wide outage was a quarter of the voters. It would never have replaced the three nodes of one host in a cluster of three hosts, the manual's own example, so the outage must
also span two hosts. The hold outlasts the outage, or the slowest host of a rack that has just regained power would be replaced at once.

## Two faults of the existing replacement

- **Four voters.** The new node voted before the dead one left, and the group then needed all three that ran. A node that is down now leaves first, once its replacement is current. The group
  has two voters for one commit. That costs something only if the node would have returned and a survivor is lost for good in that moment.
- **A change of members voided a shutdown token.** If a node stopped while the leader's log had such a change, it got no token, and the change could not commit without it. It then waited for
  `accept-restore`. A node that its group depends on now announces its stop, and waits up to 2 s. Without that, `TestCleanRebootsDuringChangesOfMembersNeedNoOperator` failed in 3 of 3 runs.

A waiting spare at first reported itself ready from its start. A former spare that has lost its disk looks the same for a moment, and a rolling replacement of disks would have passed it. It is now ready only once the control leader has found it in no group.

## A node that only its leader does not reach

The leader measures the outage, so one failed link made a healthy node dead. Each member now reports whom it has reached within 3 s.

| Option | Result |
| --- | --- |
| Count the node as running if any member reaches it | Rejected. It gets no log, so the group would keep two copies for good. |
| The leader hands over by itself after a few seconds | Not built. The rule for slow leaders would hand back, and every short fault of a link would cost an election. |
| **The planner asks for a handover in place of the replacement** | Chosen. The successor must reach all that the leader does and that node too, so no such handover undoes another. The group has two copies until `--replace-after`, as it had. |

My first version also required the successor to be current in the latest exchange. One late answer would then have caused the replacement.

## Spares on one file system

Each spare counted all of the free space. The planner now deducts what running replacements, the actions of the same decision and incoming moves have yet to write to that file system.
A replacement that has not joined has reported no file system, and counts on every one of its host.

## A status that outlived the outage

`TestDeadNodeRebootAndZoneOutageNeedNoOperator` failed once in five runs of all tests, and its output was not kept. I first added load, and 12 of 12 runs passed with four copies on four cores.
It needs a fast machine instead: with two copies it failed in 2 of 16 runs, at its last check. The status still said that a node of the zone "is not replaced", after that node had returned.
The reason came from the planner's latest decision, whose polls are up to 1.5 s older than those of the status. A reason now appears only beside a dead node.
The unchanged test then passed 24 of 24 runs with two copies, and 16 of 16 with four copies and four other scenarios.

| Other ways in which it could fail | State |
| --- | --- |
| The control leader changes just before the last check. The new one listed no spare, or each as stopped, for up to 0.5 s. | Fixed, though never seen. The leader sends its whole list to the followers twice a second. Forwarding each announcement would have left them with spares that have joined a group since. |
| A node stalls for over 0.6 s during the last check, and the status reports a group without a leader. | Remains. That report is the documented one. |
| The second reboot outlasts the spare's copy of 20 s. | Remains. It took 3 s. |
| A rebooted node forgets the dead node's zone. | Not possible: the shutdown token's write stores the zones. |
| A node of the zone reconnects over 4 s after the others, and is replaced. | Not seen. It would end in the step's timeout of 90 s, which the failed run did not reach. |

## The simulation

A seed has 3 to 10 groups with real catalogs, and 300 s of outages of nodes and zones, losses, elections, failed polls, and lost and late calls. Of the first 2,000 seeds, with 19,128 completed replacements, one failed.
The zone check had counted a replacement that never joined as complete, so a second spare went to the zone of the node that it was to replace. The check now covers both outcomes of the other changes.

## Speed

The copy is the existing repair. `TestSpeedOfASpareBesideAMove -spare-megabytes 1500` ran three times, alternating with a move of the same partition out of the same group. The profile was `reference`, files were in memory, and the group
served 5,000 reads/s and 750 writes/s. All ten nodes and the traffic shared four cores of a busy machine, where the profile assumes four for each node.

| Run | Spare, MB/s | Its p99 ratio, reads and writes | Move, MB/s | Its p99 ratio |
| --- | --- | --- | --- | --- |
| 1 | 209 | 1.6, 1.5 | 137 | 2.6, 2.4 |
| 2 | 211 | 1.9, 1.6 | 137 | 2.1, 2.1 |
| 3 | 135 | 4.1, 3.3 | 109 | 3.6, 3.3 |

The baselines were 6 to 9 ms. The spare is faster because it writes one copy on those cores, not three; the profile's disk permits 262 MB/s. The third run misses 2x for both. I did not find out why.

With twelve idle cores and 2 GB, the spare copied at 215 and 221 MB/s with read ratios of 1.71 and 1.39, and a move at 233, 209 and 225 MB/s with 1.46, 1.95 and 1.56. A timeout of the measurement ended the spare's third run.
The lost node alone accounted for ratios of 1.33 and 1.16.

## A power loss beside a long-dead node

[shutdown-token.md](shutdown-token.md#a-power-loss-beside-a-long-dead-node) compares keeping and removing the dead voter, and keeps it. A spare shortens that exposure to `--replace-after` and the copy, but does not end it.

A third option is not built. Each survivor could give the other a token while it runs, and promise durably to acknowledge nothing to the dead node until that is spent. The holder then has every commit, and can vouch for
the other after a power loss. If the holder dies and the dead node returns, the group needs `accept-restore` instead of a rebuild. It still trades one outage for another, and needs a filter on Raft's messages.
