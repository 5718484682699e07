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
| A counter outside the disk, in the control group | Puts the control group on the start of every node, and cannot cover each acknowledgement. |
| **A replica ID for each log, and witnesses among the peers** | Chosen. It costs a status message every 200 ms and a log record every second, and has the limit below. |

None of the others was built, so there are no figures for them.

## Replica IDs

A replica ID is the node ID in the upper 32 bits and a random number in the lower. It is stored in the log, and
is lost with it. A node without a log, or with one that fails its checksums, draws a new ID. Messages to the old ID
are dropped, so the node cannot vote or acknowledge in its name. A discarded log is kept as `log.discarded`.

## Witnesses

A witness is a lower bound on what a replica has made durable: a term, the vote in that term, and a committed index
that it acknowledged. A replica records one from each `MsgAppResp` and `MsgVoteResp`, and a leader from its match
indexes at each tick. Members exchange all witnesses every 200 ms, and store them in the log at most once a second.

## Admission (`replica/admission.go`)

A starting node takes no part in Raft until these steps have passed.

1. A status exchange with every other member has been answered or has failed (timeout 1 s). `--peers` is only a seed:
   the newest membership in any status, sent or received, replaces it.
2. `checkWitness` finds no witness above the log, and the newest membership still lists the replica ID.
3. A majority of the voters answers, the node included.
4. A node with a log starts. One without asks the leader to `Join`.

A new group forms only if every seed is up and none has ever had a log. The lowest node ID then fixes the founders'
replica IDs, and the others adopt them. A node that holds stores refuses to form a group, since that would delete them.

Four checks continue afterwards, because a witness can be late or a little behind.

- `checkWitness` repeats every 200 ms.
- A heartbeat whose commit index is past the log is proof of lost state. It is caught before `Step`.
- Until it has followed a leader, a replica supports no candidate, itself included, whose log is behind that of a live
  voter (`isVoteSafe`). That covers a disk that is older by less than the witnesses' delay.
- A failed read of the log counts as lost state too.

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

- **An old disk whose witnesses are all unreachable is not detected in time.** If A is old, B is down or does not answer
  within 1 s, and C was cut off while A and B committed, then A and C form a majority and lose those writes. The same
  holds for the last 200 ms before B failed, of which C has no witness yet, if C also lacks those entries. This is two
  failures in a group of three. Restore a backup only while the other members are up, or wipe the disk instead: an empty
  disk is safe whatever the others do.
- A log that has lost its end without a trace, such as a deleted last segment, is an old disk and has the same limit.
- If every disk of a group is rolled back, the witnesses are too.
- A rejoin needs both other members of a group of three. From the retirement to the promotion the group has two voters,
  and stops if either fails.
- A replica that holds a promotion without knowing that it is committed still uses the old voters. If the only replica
  that knew loses its disk in that interval (one message and one sync), the group can be left without a leader. No data
  is lost; `docs/lost-quorum.md` applies.
- Damage is found when it is read. A start reads the whole log, but only `partition verify` reads a whole store, and nothing
  rescans the control group's.

## Tests

`replica_test.go` covers each check by itself. `internal/scenario` has directed tests with processes. `bulkmover fault-test`
wipes, rolls back and damages disks at random, and kills nodes during their recovery; see [fault-tests.md](fault-tests.md).
