# A source leader without links to the destination blocked its moves

Found by a model-run test of the store.

**Symptom.** The move reported "waiting for a majority" of a healthy group until an operator transferred the source's leadership.

**Cause.** The mover runs on the source's leader and must reach a majority of the destination itself. It could replace only the
destination's leader.

**Fix.** While it reaches no majority, the mover asks its followers every 5 s how many destination nodes answer them, and hands
the leadership to one that reaches a majority twice in a row. A handover after a timeout alone was rejected: each new mover
forgets the backoff, so the leadership would rotate for as long as the destination is down.

**Test.** `simulation.TestSourceLeaderThatReachesNoMajorityOfTheDestinationIsReplaced` and
`TestSourceLeaderStaysWhileTheDestinationIsDown`.

**Cost.** One handover, after about 10 s. If no source node reaches the destinations of both of its moves, they take turns at that
interval.
