# A resumed node was ready, and current, without its partition

Found by a model-run tester, from a failure of `TestMoveCompletesWhenAForwarderFails/paused`.

## How it showed

A follower was paused for a whole move. When it resumed, `/readyz` answered 200 while it had 8 KB of a partition of 30 MB, and its leader reported it as `current`.
Promotions, handovers and rolling restarts trust both. The test verified the replicas as soon as it saw that report, and failed now and then.

## Cause

Members compare their applied indexes in a status exchange every 200 ms, and tolerate a lag of one exchange. Nothing bounded the age of that exchange.

- The resumed follower compared its log with the leader's answer from before the pause, and after the next exchange still with that one.
- The leader compared the follower's first answer with its own index from two timeouts earlier.
- A resumed leader was ready until it heard of its successor.
- gRPC's health check repeated the result that was published before the pause.

## Fix

No comparison uses an index from before a gap, which is a failed exchange or a pause of the process itself (`internal/server/replica/peer.go`). An answer expires when the next
exchange must have ended, so a process that runs never sees one expire. The first answer after a gap is compared without the tolerance. Readiness also needs recent answers
of a majority, none with a later term. The health check answers NOT_SERVING instead of a result that is over 2 s old.

A second model-run tester found a race in that check, in 2 of 67 pauses of a leader: it took the leader's ID from before the node stepped down, and the term from after it.
Both now come from one read (`TestLeaderThatStepsDownDuringTheCheckIsNotReady`).

A pause under about 1.2 s, or 2 s in an idle group, is no gap. The reports can be that old, as the manual now says.

Not chosen: a fixed age for the leader's index, because no follower behind a link with over half that round trip would be current under steady writes; and a read index for each probe,
which would keep idle groups awake.

The scenarios' `waitUntilCurrent` used the report as a barrier. It now also waits until each node itself has applied what the group had committed before the call.

## Cost

A node that returns under steady writes can need one more exchange, 200 ms, to be current. In a group of five, a follower that reaches only its leader is no longer ready.

## Tests

`TestResumedNodeIsReadyOnlyWithThePartitionThatItMissed` failed 4 of 4 runs before the fix. `TestPeerIsNotCaughtUpWithAnIndexFromBeforeAGap`,
`TestReplicaIsNotReadyOnAnswersFromBeforeItsPause` and `TestHealthCheckDoesNotRepeatAnOldResult` cover each part.
