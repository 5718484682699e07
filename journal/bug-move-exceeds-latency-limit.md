# A default move raises p99 more than twofold (open)

Found by a model-run test of the store.

**Symptom.** With nine nodes on one quiet machine of 32 cores, a default `reference` move of 3 GB raises the destination's p99 about threefold.

**Cause, as far as it is known.** The controller holds the p99 of a typical 0.1 s at 1.55 times that of a pause, and does that correctly.
The p99 of the whole move is set by stalls of 15 to 30 ms, which come about once a second at 160 MB/s and are absent from the typical
window. One more comes at every cutover. Execution traces of the destination showed reads that waited for their heartbeat round, while
up to 36 goroutines on the leader, or 13 on a follower, waited 13 to 17 ms for a processor. At the cutover, block reads also waited for the
block cache's mutex. The traces did not show what held the processors. Garbage collections coincided with few of the stalls.

**Attempt: a lower target and a lower starting rate.** Runs of `bench --profile reference --size 3GB --other-size 300MB --warmup 8s
--baseline 10s`, in turn, on commit e159aaf:

| Target, starting rate | MB/s | Destination ratio | Source ratio |
| --- | --- | --- | --- |
| 1.55, 128 MiB/s (the default) | 159, 165 | 4.34, 3.63 | 5.19, 1.16 |
| 1.35, 64 MiB/s | 84, 79 | 1.74, 4.43 | 1.08, 5.15 |
| 1.22, 64 MiB/s | 82, 73 | 1.99, 1.45 | 1.11, 1.09 |

The two runs with a source ratio over 5 had seconds in which writes alone stalled, probably on the shared disk.

It was not kept. With 1.35 the rate was still rising when the move ended, so the gain belongs to short moves only. In the model, a
target of 1.2 uses 10 to 23% of a disk of 1 to 2 GB/s at a ratio of 1.01, and the real runs with 1.22 were still at the limit.

**What to try next.** Compare the share of windows with a stall during bulk work with that share in pauses and idle time, and start
from a low rate. Spread the cache warming before a cutover.

**Tests.** The three `TestKnownIssue...` tests of `move/pacing` show rare stalls, a short move and a slow disk in the model.
