# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the code of its time; [the manual](../README.md#documentation) describes the present product.

## Moving data

- [The baseline version](baseline.md)
- [How the data travels](transfer.md)
- [Who sends each chunk, and when the window stops waiting](transfer-routing.md)
- [Where a move loses time outside pacing](move-overhead.md)
- [Carrying files: plain connections, grants, forwarding and a window per link](bulk-transport.md)
- [Direct writes for staged files](staging-writes.md)
- [The cost of exporting a chunk](export-speed.md)
- [Where the check of a chunk runs, and what it costs](chunk-check-cost.md)
- [Catching up with writes to a moving partition](catch-up.md)
- [The writes that change batches omit](omitted-writes.md)
- [Which replicas a cutover waits for](cutover-wait.md)
- [Warming the cache of the replica that takes over](cache-warming.md)
- [The kept copy, reverse moves and long pauses](kept-copy.md)
- [Moves whose source loses state](copy-restart.md)
- [Repair of a lagging follower](follower-repair.md)
- [Repairing from an outdated copy](outdated-copies.md)
- [The mover as a library](library.md)

## Pacing and overload

- [Pacing bulk work](pacing.md)
- [A guard that holds the typical delay](guard-typical-delay.md)
- [Where the time of a move goes, on one machine](time-one-machine.md)
- [Where a move's time goes on separate machines](time-separate-machines.md)
- [Where a move's time goes on noisy machines](time-noisy-machines.md)
- [The replica on the machine with the most steal time](last-replica.md)
- [What lowers the clients' latency at a given rate](foreground-beside-bulk.md)
- [Where the time goes with 1,002 nodes](time-1002-nodes.md)
- [A fair share for each partition](fair-shares.md)
- [An overload that grows slowly, or lasts](gradual-overload.md)
- [The reads of a busy partition's writes](low-priority-writes.md)
- [Moves off a hot group](hot-sources.md)
- [Writes to a group that cannot keep up](overload.md)
- [A cheaper foreground](foreground-cost.md)
- [One rule for leadership](leadership.md)

## Ranges, backups and loads

- [Splitting a store inside its group](split.md)
- [Merging two ranges](merge.md)
- [Ranges in the directory, the client and the commands](ranges.md)
- [Snapshot reads](snapshot-reads.md)
- [Backup and restore](backup.md)
- [A bulk load is an external sort and a restore](bulk-load.md)
- [Fencing an interrupted import](import-fence.md)

## Requests and the client

- [The request path at 120,000 calls/s](request-path.md)
- [The cost of saturated requests](request-cost.md)
- [A leader's garbage and CPU time](request-garbage.md)
- [The release binary uses cgo](release-build.md)
- [The time of each feature through each interface](interface-times.md)
- [The memory of unary calls](request-memory.md)
- [Followers serve reads](follower-reads.md)
- [Writes that can be sent again](write-ids.md)
- [Reading a write's keys before it is proposed](write-input-check.md)
- [A client's path to the leader](client-paths.md)
- [Peer calls around one failed link](peer-paths.md)
- [Every call names its target](call-targets.md)
- [Mutual TLS: design and cost](tls.md)

## Storage

- [One Pebble store per partition](partition-store.md)
- [One state machine for a store's apply decisions](store-machine.md)
- [Where a partition's lifecycle lives](replica.md)
- [A Raft log of recycled segments](raft-log.md)
- [The log's cap while a store lacks a majority](log-cap.md)
- [The store's tail latency, imports and loads](store-speed.md)
- [A store of 65,536 tables](many-tables.md)
- [Compactions under heavy overwrites](large-values.md)
- [Shrinking memtables without reopening a store](memtable-shrinking.md)
- [Loading small records in random order](random-order-loading.md)
- [Disk space under heavy overwrites](sweeps.md)
- [Bounded work after a mass delete](tombstones.md)
- [Disk space: shared file systems, the estimate, and a full disk](disk-space.md)
- [One memory limit and one descriptor budget](resource-budget.md)
- [What deletes or replaces records, and why each is safe](deletions.md)

## Damage

- [Read-back, scrub and the restore of damaged ranges](scrub.md)
- [Recomputing the digest in each scrub](record-check.md)
- [Comparing the digests of all replicas](replica-digests.md)

## Old disks and lost groups

- [Empty, old and damaged disks](old-disks.md)
- [One function decides admission](admission.md)
- [A planned reboot beside a dead node](shutdown-token.md)
- [Copied files, stale markers and reverted machines](copied-and-reverted-disks.md)
- [Recovering from a lost majority](lost-quorum.md)
- [Moves whose source group is lost](lost-source.md)
- [A known group is rebuilt only on command](group-rebuild.md)
- [Spares and zones](spares.md)
- [One reconciler decides ownership](ownership-reconciler.md)
- [A data group obeys one start of the control group](control-starts.md)
- [Rebuilding the control group from the catalogs](control-rebuild.md)
- [A late activation, and quarantines at cluster version 4](late-activation.md)

## The control group and scale

- [The control group](control-group.md)
- [Sequence numbers are reserved, not derived from the term](sequence-numbers.md)
- [The cluster version](cluster-version.md)
- [Cluster version 6](cluster-version-6.md)
- [The control group's work follows changes](control-cost.md)
- [An idle node sleeps](idle-nodes.md)
- [Choosing moves](rebalancing.md)
- [The balancer](balancer.md)
- [Checking a manual cutover and a plan](operator-checks.md)
- [What operators are told when something is down](operator-reports.md)
- [Many moves on many nodes](scale.md)

## Measurements

- [A benchmark that can judge a move](benchmark-method.md)
- [Checks on separate machines](separate-machines.md)
- [One slow or failed node, on separate machines](slow-node-trials.md)
- [Move rate after the faster pacing reaction](move-rate-runs.md)
- [The cost of the safety fixes to a move](cost-of-safety-fixes.md)
- [Figures of the first release](first-release-figures.md)
- [The comparison with MongoDB](peers.md)

## Tests and reviews

- [Deterministic simulation of moves and repair](simulation.md)
- [Random faults on real processes](fault-tests.md)
- [Known faults of other systems, tested here](fault-cases.md)
- [An independent check of the promises](promises.md)
- [Soak test](soak.md)
- [Testing the data of a release](upgrade-fixture.md)
- [Test packages run in parallel, under one bound for the machine](parallel-tests.md)
- [Tests that failed now and then](intermittent-tests.md)
- [Review of changed tests](test-changes.md)
- [Assumptions about raft, Pebble and gRPC](upstream-assumptions.md)
- [Design review](design-review.md)

## Audits

- [Audit: where backups, loads and exports took absence as proof](audit-backup-absence.md)
- [Audit: names taken for partitions, and absence taken as proof](audit-control-absence.md)
- [Audit: partition names and cached range tables in the client and in forwarding nodes](audit-range-tables.md)

## Bugs since the fourth release

- [A backup of a range's name never ended](bug-backup-of-range-name.md)
- [The balancer deleted copies that an operator still needed](bug-balancer-releases-kept-copies.md)
- [A creation without a group chose one that refuses the name](bug-chosen-group-quarantine.md)
- [One damaged file made new backups unrestorable, and prune deleted the last good one](bug-damaged-backup-files.md)
- [A drop deleted the intact ranges of a partly lost partition](bug-drop-of-intact-ranges.md)
- [Write overload failed a finished export](bug-export-fails-under-write-overload.md)
- [A finalized group of the example let the third release lead](bug-finalized-host-admits-earlier-release.md)
- [A follower's log stayed over its cap after a catch-up](bug-follower-log-over-cap.md)
- [Rebuilt control records admitted the disks from before a data group's rebuild](bug-forgotten-incarnations.md)
- [`backup create --full` shared files with a running backup](bug-full-backup-shares-files.md)
- [A batch that a FencedWriter had given up overwrote a later one](bug-given-up-batch-applied-late.md)
- [A refused command applied on the example's earlier member](bug-host-logs-refused-command.md)
- [A move aborted if two change batches had the same content](bug-identical-staged-files.md)
- [`import` failed until the upgrade was finalized](bug-import-before-finalization.md)
- [Lists omitted partitions while the control records were old](bug-incomplete-partition-list.md)
- [Refusals that had an effect, or hid the outcome](bug-indefinite-refusals.md)
- [A move of one range deleted the only copy of another](bug-kept-copy-of-split-range.md)
- [One lagging follower kept a backup from copying in full](bug-lagging-follower-blocks-backup.md)
- [`status` reported a merged range as lost](bug-merged-range-reported-missing.md)
- [`load` and `import` exited 0 with wrong records](bug-misread-files.md)
- [A restored range of a dropped partition was joined to its successor](bug-mixed-creations.md)
- [A MultiGet across ranges returned a later write without an earlier one](bug-multi-get-across-ranges.md)
- [A MultiGet returned half of a batch after a new creation or a merge](bug-multi-get-at-outdated-boundary.md)
- [Creating a partition deposed a healthy leader](bug-new-partition-deposes-leader.md)
- [`status` named no newer kept copy of an upper range](bug-newer-kept-copy-of-upper-range.md)
- [`accept-restore --all` succeeded beside an empty control group](bug-no-group-waits.md)
- [`node export` exited 0 with outdated records](bug-node-export-replay.md)
- [Control disks that were copied during a load denied the loaded partition](bug-outdated-creation.md)
- [A backup that the writes outran never ended](bug-outrun-backup.md)
- [`partition show` and `list` gave a wrong digest and key count after splits](bug-provisional-digest-sum.md)
- [Prune deleted the files of kept backups, and restore took an older one](bug-prune-trusts-absence.md)
- [A restore quarantined a range that had never moved](bug-quarantined-unmoved-range.md)
- [An upgrade hid a partition whose name looks like a range's](bug-range-like-names.md)
- [`member.ReadBack` failed in a host that splits](bug-read-back-after-split.md)
- [A third rebuild called its own disks replaced](bug-rebuild-id-without-leaders.md)
- [A recovery at cluster version 4 deleted a copy after an unnoticed rollback](bug-recovery-deletes-rolled-back-copy.md)
- [A refused merge had already moved its upper range](bug-refused-merge-moves-range.md)
- [A rebuild trusted the nodes that a registry lists](bug-registry-members.md)
- [A repeated `move start --request-id` undid a later move](bug-repeated-move-of-split-partition.md)
- [A repeated restore started from zero after a long sort](bug-restore-expires-during-sort.md)
- [A resumed node was ready, and current, without its partition](bug-resumed-node-is-ready.md)
- [A restart deleted the upper range of a repeated split](bug-reused-store-id.md)
- [New writes hid a revert of running machines](bug-revert-hidden-by-writes.md)
- [A split reverted the declared atomic prefix](bug-reverted-atomic-prefix.md)
- [A split lost its upper part in a host without `SupersedingStorage`](bug-split-without-superseding.md)
- [A call to a merged range stayed at a stalled leader for 17 s](bug-stalled-call-to-merged-range.md)
- [A follower deleted a range before it had the merged one](bug-store-deleted-before-its-successor.md)
- [A move started at the rate of the previous read-back](bug-read-back-raises-limit.md)
- [A busy partition's writes held every read slot](bug-writes-hold-read-slots.md)
- [A backlog of uncached changes was never caught up](bug-uncached-changes.md)
- [A move trusted its exporter's digests](bug-unchecked-chunks.md)
- [A cluster that started without its volumes formed a new one](bug-unmounted-cluster.md)
- [Some file copies passed as originals](bug-unrecorded-copies.md)
- [A valid MultiGet was refused as final after merges](bug-valid-multi-get-refused-after-merges.md)
- [`partition verify` kept a second copy of the partition](bug-verify-pins-tables.md)
- [One write ID applied in two ranges](bug-write-id-in-two-ranges.md)
- [A repeated write needed the control group](bug-write-id-issuer-needs-control-group.md)
- [A write was sent with position 0](bug-write-with-position-0.md)

## Bug notes

These are about earlier bugs. They are in the repository, and not in the release archive.

- [The client and write IDs](bugs/client.md)
- [Commands, reports and tests](bugs/commands.md)
- [The directory and membership](bugs/control.md)
- [Damaged blocks and wrong replicas](bugs/damage.md)
- [Disk space](bugs/disk-space.md)
- [The embedded example](bugs/example.md)
- [Memory limits and overload](bugs/memory.md)
- [Moves](bugs/moves.md)
- [Old disks, logs and elections](bugs/old-disks.md)
- [Ownership after a restore or a rebuild](bugs/ownership.md)
- [Repair of a replica](bugs/repair.md)
- [Connections, roles and certificates](bugs/security.md)
- [Upgrades](bugs/upgrades.md)
