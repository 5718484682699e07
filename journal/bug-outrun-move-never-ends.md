# A move that its writes outran never ended

Found by a model-run test of the store.

**Symptom.** Under overwrites that were faster than the destination's disks, a move of 400 MB had sent 2 GB after 120 s and was
still in `catching_up`.

**Cause.** Batches omit rewritten keys, so the backlog levels off below the size of the change index, whose overflow was the only
end.

**Fix.** A backlog is judged in periods of at least a minute in which the changes sent reach the partition's size. Unless a period
lowers the lag by a quarter, the move aborts and names both rates. Waiting has then cost as much as a new copy, so 2 TB outlast a
burst of hours. A move with a manual cutover, or a `--max-rate` below the write rate, keeps waiting. Throttling the writers would
complete the move, but the move is what must yield.

**Attempts.** Two versions passed the simulation and did not end on real processes. The first began a new period whenever the
backlog ended, and a move stayed between 60 and 1,100 writes behind with batches too slow for a cutover. The second compared each
period's last lag with its peak, and took the variation of a level backlog for a gain. Periods after the first now compare their
mean lags.

That did not end either. The logs showed that the overloaded source changed its leader every 13 to 47 s, and each new mover began at
the first period, which may also explain the earlier runs. The mover now leaves its period in the memory of the source's replicas.

**Test.** `mover.TestCatchUpEndsOnlyWithoutGain`, `simulation.TestMoveThatCannotCatchUpAborts`,
`TestLargeMoveOutlastsABurstOfWrites` and `TestMoveWithAManualCutoverWaitsForFewerWrites`.

**Cost.** A small move aborts in a burst of over a minute that it used to outlast, and must be started again. One that first gains
takes several periods to end.

**A slow gain.** A backlog that shrank by less than a quarter in a period also aborted its move. Each written byte is sent at most once, so the move now
continues while the period's mean write rate is below 95% of its sending rate (`mover.TestMoveThatGainsSlowlyDoesNotAbort`).

**Still open.** The original case expects an end within 120 s, and its move is still catching up then: the copy and two periods take
longer. `simulation.TestKnownIssueNarrowlyOutrunMoveTakesMinutesToEnd` shows it. In that simulation, under 30 MB/s of writes, moves at
20, 24 and 27 MB/s aborted after 140, 197 and 195 s, and one at 29 MB/s completed after 110 s. A shorter period would risk aborting
such a move.

A trace of the original case, on four cores, supports that. Its lag fell from 5,100 writes at 27 s to 1,600 at 118 s and 180 at 145 s, and rose
to 3,000 by 200 s, when the trace ended. A rule that ends it within 120 s must abort a move that has removed two thirds of its backlog, so the periods are unchanged.

**Shorter periods were tried, and not kept.** After the first minute, each period of 20 s had to lower the lag by 9%, which is the same pace. Each cell has six
simulated seeds under 30 MB/s of writes. A stall cuts the destination's rate to a quarter for 2 to 8 s, every 5 to 40 s.

| The destination receives at | Periods of 60 s | Periods of 20 s |
| --- | --- | --- |
| 24 MB/s | 6 abort, after 196 to 197 s | 6 abort, after 96 to 117 s |
| 27 MB/s | 6 abort, after 195 s | 6 abort, after 95 to 115 s |
| 29 MB/s | 3 complete, after 104 to 135 s | None completes |
| 31 MB/s with stalls | 3 complete, after 62 to 132 s | 2 complete |
| 31, 33 and 35 MB/s; 33 and 35 with stalls | All complete | All complete |

That passes the known issue's test, and aborts four moves that would have completed. It would not pass the original case either. In another trace of it,
the lag fell from 4,400 writes at 24 s to 590 at 114 s, when the move sent at 16.3 MB/s under 15.4 MB/s of writes. It then stayed near 1,200, and the move aborted with both rates at 203 s.
Nothing at 120 s told that move from one that was about to complete. Only slowing the writers would end it sooner.

**The abort is gone.** All of that tuning existed because a wrong verdict discarded a complete copy. The move now keeps its copy and reports `cannot catch up` after 10 s of backlog at a write rate above 90% of its sending rate. A wrong
verdict is then only a message, so the periods of lag, and the state that passed between leaders, are deleted. The cost is that such a move holds its slot and keeps sending until an operator acts, the writes fall or its change index overflows.
`mover.TestOutrunIsReportedOnlyForALastingBacklogAtAComparableWriteRate` and `simulation/outrun_test.go` replace the tests above.
