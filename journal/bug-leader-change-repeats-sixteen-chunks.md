# A leader change exported 16 chunks again

Found by a model-run review of the changes to tests.

**Symptom.** The first release promised at most 8 repeated chunks for each leader change. The window then grew to 16, and the documents and tests followed it.

**Cause.** One limit counted two kinds of chunk. A committed one stays in the window until its slowest receiver has it, and no mover exports it again. Only the
uncommitted ones are lost with their mover.

**Fix.** At most 8 chunks are uncommitted, within the window of 16.

**An earlier attempt** lowered the whole window to 8. A move then kept 0.58 of its rate beside a slow follower, because that follower's committed chunks filled the window.
With the two limits, the same nine simulated cases keep 0.79 or more, as they did with one limit of 16.

**Tests.** `simulation.TestLeaderChangeExportsAtMostEightChunksAgain` counted 16 before. The simulation's audit, its bound on staging and
`TestLeaderChangeWithFullWindow` are back at 8. `TestLeaderKillResendsAtMostOneWindow` now also requires a replica that received at most 8 chunks more; ten runs had at most 2.0.
Its limit for the other replicas stays 16, because a new mover also ends a lagging replica's downloads of committed chunks.

**Cost.** About 13% of the rate of a move without traffic. These moves of 900 MB on `reference` alternated in pairs, with nine nodes on four cores and a load average of 64 to 149:

| Uncommitted chunks | MB/s | Median |
| --- | --- | --- |
| 16 | 144, 125, 133, 128, 101, 97 | 126 |
| 8 | 121, 110, 107, 113, 93, 110 | 110 |

The simulation fell from 255 to 245 MB/s. The machine was too busy for a comparison under traffic, where pacing sets the rate.
[On separate machines](bulk-transport.md), a window of 8 had 177 MB/s, and one of 16 copied at about 205.
