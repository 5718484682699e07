# One function decides admission

## The problem

Whether a node may vote was decided in nine files. Its state was in twelve atomics and five sentinel errors, three comments explained in which
order to read them, and no simulation ran any of it. Adding one more proof, the [shutdown token](shutdown-token.md), looked unsafe.

## Options

| Option | Result |
| --- | --- |
| **A pure `DecideAdmission(Evidence) Decision`, with the stored formats unchanged** | Chosen. One lock gives one snapshot, and one typed error carries a decision out of the Raft loop. The rules were moved, not changed. |
| Also one history ID in place of the incarnation and the restore count | Not built. The third release reads both, so both would have stayed beside it. |
| Run the real Raft library in the simulation | Not built. Its election timer is random, and the rules need only votes, terms, logs and members. The model has 150 lines. |

One order of reads remains, in `collectEvidence`: the catalog, then the peers, then the log. The code did not become shorter; its decisions became testable.

## The simulation

A seed has three or five voters, with or without a control group, and 20 faults: kills, clean stops, reboots, power losses, isolation, lost calls, empty disks,
file copies, block-level images and acceptances. No index may be committed again with another write, unless an operator has accepted a restore since.
A run ends early, in about 7% of the seeds, if an image replaces the voters' last copy of a write, which nothing can detect, or if an acceptance does not complete. 3,000 seeds take 4 s on one core.

- The first generator passed 60,000 seeds, but in three minutes found no loss for three of six removed rules. Concentrating faults on one node, and changing the isolated node between a stop and a start,
  found five of the six within 18,000 seeds. That is too slow for CI, so five rules now have scripts that must lose a write without them.
- Seed 47908 lost a write after an acceptance. The model's operator had gone on before the control group had recorded the new leader, which the real command waits for.
  Until then an acceptance covers any disk that starts. I corrected the model, and the manual states that window.
  A file backup from that window also kept the acceptance for good: on real processes, the control group later started from one without an operator, and lacked a partition. An accepted
  node now rewrites its origin record, so a later copy is recognized and loses the acceptance.
- Seed 160752, the only failure among 200,000, restored both voters from images that were taken while the third node was a learner, and the control group had no later record. The third node, by then a voter,
  had the write and was cut off. The first answer was to widen the manual's assumption and the model's excuse. But the images list that node, so a rule can detect it: an unproven
  log now also waits for a learner that has joined and does not answer. A dead learner therefore stops its group after a power loss, as a dead voter does. A node that joined after
  the images were taken is listed nowhere, so the assumption still names that case.

The model lacks damaged logs, the formation of a group, moves and a restored control group beside a data group. Package `ownership` and the tests with processes cover those.

## Accepting every group

`accept-restore --all` calls the existing method for all groups at once, because a restore completes only after the other groups have reported. It skips a group that waits only
for another one, since accepting that would abort its cutovers for nothing. It needs two statuses a second apart, so that it takes no election for a wait.

After a power loss without one node of each group, with two running moves and a queued one, the command took 10.9 s for 21 groups on four cores (one run). 81 groups did not start on those cores.

With 81 groups on eight cores the command at first failed after 20 s. The control leader searched each waiting group for a leader 30 times per second, and so did each relay of its
polls, and a status took longer than the command's 3 s. A group whose majority reports that it waits now gets one round of calls per second, and no relay. With 17 waiting groups
and 8 moves, that took the leader from 0.48 to 0.28 cores and the other control node from 0.23 to 0.11 (one run each). The command also waits 15 s for a status once the control group is accepted.
The [next runs](../docs/performance.md#recovery-of-80-groups) had both changes and a core for the control group, so the share of each is unknown.

The guess that 243 nodes would fit, at 0.008 cores each, was wrong. That is the cost of an idle node, and a node that has just started or waits is not idle: it used 0.05 cores.
At the default election timeout the saturated cores caused thousands of elections, and neither of two clusters took its partitions. Nor did one at 1 s.

A dry run cannot see the data groups while the control group waits, because a client may not call their peer services.

## A request to join delayed an acceptance

`TestCommittedRestoreOutlastsOldControlDisks` failed once, because `group accept-restore 0` waited 10 s for a leader and exited 1. An excluded replica asked its leaderless group to let it join, and looked at
nothing else for that request's 5 s: first the node that accepted, and then its peers. The request now ends when a later restore is observed. The test takes 6 s instead of 17 s (four runs each).
