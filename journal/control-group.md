# The control group

## The problem

Something must hold the partition directory, the groups' membership and the move queue, for 333 groups and 100,000 partitions. It
must be on no read, write, copy or cutover path, and its leader can fail between any two steps of an operation that also changes
a data group. The alternatives below were rejected by argument; only the figures were measured.

## Decisions

**Its state is an ordinary partition.** Group 0 runs the same code as a data group and stores versioned records in one partition.
A separate state machine, or etcd, would need its own snapshots, repair and old-disk handling, or a second server to operate.
The leader loads every record into a session at the start of its term, and changes its memory only after a write has returned.

**A failed write ends the session.** Its outcome is unknown, so the leader reloads instead of guessing. A reload alone is not enough:
the failed write can still be in the log, uncommitted, and commit after the read. The leader first writes a barrier record, which
commits after it (`TestReloadSeesWriteThatCommitsLate`).

**Intent, idempotent command, result.** A creation, drop or move is first stored as an intent. A worker proposes the command to the data
group until it answers, and stores the result. Every session restarts the workers. IDs come from one counter, and a data group refuses
a start at or below the highest that it has seen, so a delayed command cannot revive anything. This is why move IDs have gaps.
Two-phase commit would have left data groups waiting on the control group. `TestLifecycleSurvivesEachFaultAtEachStep` injects 5 kinds of
fault at each of 20 steps.

**The source decides a move; the control group only records it.** Even a cancellation is a request to the source's log, so it cannot race
with a commit. An answer without the move does not prove that it never started: a new source leader can answer before it has applied
its log (`TestStalePollsDoNotAbortCommittedMove`). The directory changes after the cutover, and until then the source redirects.

**The leader polls; groups do not report.** One call per group per second, to its leader, gives membership and load. Nodes then need no
reporting loop or backoff, and a new control leader has full information after one round. Load, progress and the status page's history stay
in memory, so a running move writes nothing to the control log.

**Lookups come from memory without a quorum check**, since a stale route only causes a redirect. "Not found" is final, so it confirms the leadership first.

**A queued move takes its source, destination and cluster slots together**, and holds none while it waits. Two groups that swap partitions
cannot deadlock, and a blocked move delays no other.

## Figures

`BenchmarkLargeCluster`: 333 fake groups over real gRPC, 100,000 partitions and 100 moves, on a shared 32-core machine at a load average
of 55 to 95. CPU includes the fake groups, which run in the same process. One run unless a range is given.

| Operation | Result |
| --- | --- |
| `status`, refreshing every group | 15 ms |
| Lookup, in process | 4 µs |
| Listing 100,000 partitions | 218 ms |
| Reload after a leader change, from an in-memory store | 421 ms |
| Polling, each move every 100 ms | 0.71-0.77 cores (3 runs on 4 cores) |
| Polling, distant moves sharing 200 polls/s | 0.52-0.61 cores (3 alternating runs) |

A move with under 3 s left is still polled every 100 ms, because the poll delays its acknowledgement. With 20 moves or fewer nothing changes.

## Found with real nodes

The package was first tested against fake groups. Using the binary then showed:

- A dry run estimated its time from the size and duration of the last move, which included that move's pause and manual cutover: 27 MB/s for a
  move that had reached over 70 MB/s. The tracker now measures only unlimited copying. On a 410 MB move that overstated the rate (223 MB/s, against
  100 MB/s overall), because the first window of chunks arrives in a burst, so it now needs 1 GiB.
- `move cutover` failed on a completed move, although the client repeats that call after an unknown outcome. It now succeeds.
- A Batch request of 36 MiB of empty mutations took a node to 1.86 GB before the limit on keys refused it. Decoding now stops at that limit,
  and the peak in the same test is 271 MB.
