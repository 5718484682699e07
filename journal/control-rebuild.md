# Rebuilding the control group from the catalogs

## Problem

The loss of two control disks meant a new cluster, and a copy of every partition. Yet each data group's catalog says what it owns and moves.

## Design

1. The command stores the groups that have announced themselves or are in a registry, and a rebuild ID. The records then have no entry and no move, and count as old.
2. The ordinary polls make each group adopt the rebuild. A catalog never obeys a lower rebuild ID again, so no operation can start.
3. The moves that remain only advance. Two equal surveys of whole catalogs therefore show one moment, from which `Reconcile` makes the records.
4. The entries and moves are stored in writes of 1 MiB, and a last write ends the rebuild. Until that, a session ignores the stored ones.

| Option | Result |
| --- | --- |
| Run no poll until the directory is committed | The first plan, and rejected. After a site's power loss a group needs `accept-restore` before it answers, and that needs a control group that polls it. Old records already poll without freeing anything. |
| Always require empty control disks | Rejected. A lost group that returns makes the records old, and so does too old a backup. The same steps replace those in place, and keep the drain flags and the balancer's settings. |
| Exclude the earlier control group by its start ID | Not enough. Adoption is a compare-and-set, so that group would take over again with its first poll. The cost of an order is that a mistaken rebuild cannot be undone. |
| Let an unfinished rebuild raise its ID by itself | Rejected. Its disks could return after a later rebuild, and take over. Only the command raises it. |
| Invent a move record for an incoming copy without a source | Rejected for a quarantine, which needs no entry and no tracker, and which `status` names. |
| Trace the creation ID only through the sources' records of each name's latest move | The first design. It fails once a group has sent a name twice, or was removed. A move now also stores the ID with the destination's store, and a split inherits it. The trace remains for moves from before cluster version 5. |
| Finish a drop that has reached only some ranges | Rejected. It looks like a rebuilt group. The missing ranges get entries, and the operator repeats the drop. |
| Keep cluster version 4 | Rejected. Its catalogs cannot exclude a control group, and the empty one has formed at version 5. The rebuild finalizes the upgrade. |

IDs continue at a multiple of 100,000, and not from the clock, because operators type them. Sequence numbers continue at the number of rebuilds times 2^54, or above the highest reported one.
Spares and shutdown tokens are only in the leader's memory: spares announce themselves again, and tokens are void.

## What the simulation found

At first 5 of 5,000 seeds adopted an undecided move, because the movers ended before the rebuild did. They now get fewer steps during one, and a third of the seeds do.

| Seeds of 100,000 | Fault | Fix |
| --- | --- | --- |
| 2 | A restored source continued a move. A later restore of its destination brought back that move's activation, which a running move's record keeps: two owners. | A recovery under old records aborts the undecided moves. |
| 1 | A restored destination activated a copy that a later move had superseded: two owners. | That recovery revokes such copies. |
| 5 | A restored claim with a later ID replaced a serving one. | During a rebuild, a serving claim wins. |
| 16, after that fix | A group whose restore the lost control group had accepted looked as if it served, and so won. | A status shows an accepted restore. The poll also continues it, which nothing did before. |

The first two were faults of old records, which the simulation had never had to bring to an end.

The checks exempt two cases in runs with rebuilds. A forgotten drop or creation leaves an entry that nobody serves, which
the report names. And a restored range is quarantined if the rebuild has not traced its split, or has missed that split and the range is moving.

With these fixes and with merges, 2 of 200,000 seeds still failed. Both need data groups that have lost all disks too.

| Seed | Fault | Fix |
| --- | --- | --- |
| 158721 | All three groups are rebuilt empty, and so forget the rebuild. Control disks from before it then create a partition. The rebuilt records return, and take its low ID for an adopted one. | A group in a new incarnation that has obeyed a replaced control group, and has any operation, makes the records old. |
| 176910 | Delayed commands of a lost source fill a rebuilt destination after the surveys. That copy has no entry, and was freed. | `ListGarbage` quarantines a copy whose ID precedes the rebuild, unless the records have its move or a later owner. That also removed a third exemption, for a quarantine that an unnoticed rollback reverts. |

## What an independent test found

Only a leader announced its group to an empty control group. After a power loss of the whole site no data group has one, which gave two wrong answers:

- If a zone stayed down, lookups said that partitions do not exist.
- If every node of a group returned, the empty control group confirmed their disks. Images that the unmounted control disks would have exposed then served old values.

A waiting node's registry now counts as an announcement, and empty records answer an unproven node only once they have seen its registry. My first fix relied on the node's wait report for that.
But a node that lacks both a peer and the control group reports no wait, so the refusal hid the evidence. The node now reads its registry after any failed call. Reading it before the first call would have delayed every start.

These gave no fault on real processes: a rebuild during a replacement whose spare had lost its disk; images of two replaced nodes under a current, absent, empty or restored control group; one and two control disks
from before the rebuild among the rebuilt ones; and a rebuild with TLS and new node IDs while two former spares still ran the earlier control group.

`fault-test` replaces the control disks by empty ones or by old copies, and rebuilds. It repeats the pauses, cancellations and balancer settings that a rebuild can forget. It accepts a forgotten move only if it has seen no copied byte.

## A drop during the first seconds of empty control disks

One of eight runs of `fault-test` found a partition that it had dropped. The drop had reached a control leader 60 ms after that had loaded empty records, and was answered "does not exist". Lookups already
waited for the data groups' announcements before such a denial. A drop now does too.

So do a request that names an unknown group or node, and a list of partitions. Only an announcement keeps its final refusal. `load` and `partition split --to` look for their group in the status, which must answer
at all times, so they list the partitions before they deny it. The cost is that these answers take up to 4.5 s in a cluster that has never had a partition.
