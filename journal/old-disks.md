# Empty, old and damaged disks

## The problem

Raft assumes that a replica never forgets its term, its vote or an entry that it acknowledged. A wiped
disk, a restored backup and a log that lost its last segment all break that. If A and B hold a committed
write, and A returns without it, then A and C elect a leader that lacks the write. The requirement is that
such a node catches up before it votes or answers, with no operator step beyond starting it.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| Keep the Raft ID and let the leader refill the log | The node votes before it is refilled. raft also never lowers a follower's match index, and panics on a heartbeat whose commit index is past the log. |
| Make the operator remove and add the node | An operator step, and nobody knows that a disk is old. |
| Rejoin as a learner after every restart | Safe, but a group that restarts as a whole has no quorum to admit anyone. |
| Only a counter outside the disk, in the control group | Puts the control group on the start of every node, and cannot cover each acknowledgement. |
| A replica ID for each log, and witnesses among the peers | The first release. It costs a status message every 200 ms and a log record every second, and failed as described below. |
| The same, but a node waits for every peer | Two nodes that lost power could not recover without the third. |
| **Peers and the control group as witnesses; a node needs all of the former or the latter** | Chosen. |

Only the first release's option and the chosen one were built, so there are no figures for the others.

Two directed tests broke the first release. In one, a disk was restored while the only peer that knew better was paused. The
other two nodes served without five acknowledged writes, and afterwards all three reported `current` with different data. In the
other, a whole group was restored, and served a partition that had moved away. The release had documented both as limits.

## Replica IDs

A replica ID is the node ID in the upper 32 bits and a random number in the lower. It is stored in the log, and
is lost with it. A node without a log, or with one that [cannot be repaired](bugs/old-disks.md#damaged-log-discarded-whole), draws a new ID. Messages to the old ID
are dropped, so the node cannot vote or acknowledge in its name. A discarded log is kept as `log.discarded`.

## Acknowledged states

An acknowledged state is a lower bound on what a replica has made durable: a term, the vote in that term, and a committed
index. A node that holds one for another is that node's witness. A replica records one from each `MsgAppResp` and
`MsgVoteResp`, and a leader from its match indexes at each tick. Members exchange them every 200 ms, and store them in the log
at most once a second.

## The control group as a witness (`control/witness.go`, `replica/control_witness.go`)

Each replica puts its synced term and applied index in its status. Its leader passes them on in the answer to the poll that the
control leader already sends each second. The control leader stores the records that changed in one write a second.

| Way to report | Cost at 1,000 nodes |
| --- | --- |
| Each replica calls the control leader | 1,000 calls a second, and 1,000 connections to one node. Not built. |
| Each leader calls it | 333 calls a second and 333 connections. Not built. |
| **In the existing poll** | No call or connection. One write a second of at most 37 KB (the encoded records of 333 busy groups), and none when idle. |

The record is up to 1.2 s behind in the leader's memory, from which it answers, and 1 s more on disk. Four details matter.

- **The comparison uses the log as it was at the start.** A node that starts without the control group runs on, and its log soon
  passes the record. So it stores its start state until it has been checked, across restarts too, and reports nothing until then.
  A poll answered by an unchecked leader is ignored.
- **A change of ownership cannot wait for a poll.** A small move completes in under a second. The control leader therefore notes
  the source's committed index before it acknowledges a move, a creation or a drop. A minority may lack that index legitimately,
  so it is a bound on the group: without a leader, some answering log must reach it.
- **A rebuilt group is another incarnation.** `docs/lost-quorum.md` forms a new group under the old ID, with indexes from 1. The
  incarnation is the first initial member's replica ID. A new one replaces the record, and disks of an earlier one are fenced.
- **An exposed replica rejoins only under a checked leader.** I had missed this. In the test of a late check, the first node to
  reach the control group rejoined within 50 ms through its two equally old peers, and so shed its record.

With all three nodes killed and two started again, the first write succeeded after 0.42-0.60 s, against 0.41-0.73 s in the first
release (six runs each, on a busy machine). Without the control group, a start takes 2 s longer, the timeout of the first call.

## A restored group (`control/restore.go`, `catalog/restore.go`)

If every disk is old, every node is fenced, and the group serves nothing. Fencing only the partitions that have moved would keep
the others available, but they too can lack acknowledged writes. Whether to lose those is the operator's decision.

Export and import would have been an override without new code, but takes hours for terabytes. `group accept-restore` raises
the group's restore count instead, which voids all acknowledged states. Each replica that learns of it reopens, and refuses
requests until the catalog has applied `FenceStaleEpochs` with that count. That command carries the directory's view, and the
catalog gives up everything else. I first meant to drop what the group listed as owned, but that misses a prepared incoming
copy, which would activate later at a stale epoch. The command took 4.4 s in one run, which includes the 3 s poll that finds no leader.

## Divergent logs (`replica/divergence.go`)

An undetected old disk lets two majorities commit different entries. Raft does not notice: a follower answers an append below
its commit index without comparing anything, and the second history can even reuse the first one's term.

| Option | Why not, or what it costs |
| --- | --- |
| A hash chain over the log | A new snapshot format, and replicas that upgrade at different snapshots have no common start. Not built. |
| Only compare the stores' digests | Misses the catalog, and cannot tell divergence from damage, whose repair discards the evidence. |
| **Unique terms, and a comparison with the applied entries** | Chosen. One term lookup for an append at or below the applied index. Terms become large numbers. |

A replica that starts while a voter is absent and no peer leads raises its term to the Unix time in milliseconds. A random jump
would also be unique, but a disk that is restored twice could land below the first jump. The replica that contradicts its leader
stops and keeps its data, because it holds acknowledged writes that the others lack.

My first test of this saw no divergence. The holder was killed before its commit index was on disk, so Raft replaced the entry as
an uncommitted one. That loses the write, within the limit below, but leaves the replicas equal.

## Admission (`replica/admission.go`)

A starting node takes no part in Raft until these steps have passed.

1. A status exchange with every other member has been answered or has failed (timeout 1 s). `--peers` is only a seed:
   the newest membership in any status, sent or received, replaces it.
2. `checkLostState` finds no acknowledged state above the log, and the newest membership still lists the replica ID.
3. For a data node, the control group has answered, or else every voter has. A replica ID that was just drawn needs neither.
4. A majority of the voters answers, the node included.
5. A node with a log starts. One without asks the leader to `Join`.

A new group forms only if every seed is up and none has ever had a log. The lowest node ID then fixes the initial
members' replica IDs, and the others adopt them. A node that holds stores refuses to form a group, since that would delete them.

Four checks continue afterwards, because a witness can be late or a little behind.

- `checkLostState` repeats every 200 ms.
- A heartbeat whose commit index is past the log is proof of lost state. It is caught before `Step`.
- A replica whose log is unproven supports no candidate below its vote floor; see [the proof of a disk](bugs/old-disks.md#old-disk-votes).
- A failed read of the log opens the replica again, which reads all of it.

## Rejoin

A replica with lost state stops its Raft loop, draws a new ID and asks to `Join`. The leader confirms that the node at
the member's address reports that ID, so that a delayed request cannot retire a working replica. It retires the old ID,
adds the new one as a learner, and promotes it once it is current in every store. A change of the voters needs a current
majority of the new voters.

The node discards its log only after the group has granted the new ID, which proves that a quorum exists without that
log. It keeps its stores. Each holds only committed commands and is exact at its applied index, so its repair is
incremental, and ends with a comparison of digests. A node that is no longer a member exits with status 0.

A store that is damaged or older than the log needs no rejoin, because votes depend on the log alone. It serves nothing
and is repaired from a peer. The damaged copy is deleted only once a peer is known to have a usable one.

## Limits

- Witnesses alone missed an old disk whenever all of them were unavailable. [The proof of a disk](bugs/old-disks.md#old-disk-votes) closes that, and has its own limits.
- A rejoin needs both other members of a group of three. From the retirement to the promotion the group has two voters,
  and stops if either fails.
- A replica that holds a promotion without knowing that it is committed still uses the old voters. If the only replica
  that knew loses its disk in that interval (one message and one sync), the group can be left without a leader. No data
  is lost; `docs/lost-quorum.md` applies.
- Damage is found when it is read. A start reads the whole log, but only `partition verify` reads a whole store, and nothing
  rescans the control group's.

## Tests

A process kill keeps the page cache, so the test of a power loss runs the nodes on an in-memory file system, and writes only its
synced part back (`faultinject/power.go`). Four deliberate faults each failed a test in `scenario/old_disk_test.go`: an ignored
record, a forgotten start state, no comparison of entries, and no sync of the log. Without the bound on the group's committed index
those tests passed, since they had other evidence; unit tests in `replica` and `control` cover that bound.

One run of `bulkmover fault-test` with 50 moves (seed 21) had no violation, and fenced no replica as divergent.

`replica_test.go` and `control_witness_test.go` cover each check by itself. `internal/testing/scenario` has directed tests with processes. `bulkmover fault-test`
wipes, rolls back and damages disks at random, and kills nodes during their recovery; see [fault-tests.md](fault-tests.md).
