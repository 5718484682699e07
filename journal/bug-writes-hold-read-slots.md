# A busy partition's writes held every read slot

**Found by** a model-run tester, in [a change for speed](low-priority-writes.md) that was never released. With disk reads of 1 ms and 16 writers of 500-key batches, a neighbor's gets of one cached key had a p99 of
80 to 92 ms instead of 4.5, and a quarter of them were refused for 2 s.

**Cause.** The reads of a write held a read slot for all of their time. On a slow disk most of that is a wait for the check's workers or for a unit of block reads, for which the limiter adds no slot.

| Option | Neighbor's p99, ms: 500-key batches at 1 ms a read | 8-key batches at 10 ms |
| --- | --- | --- |
| Before the change | 4.5, 4.6 | 1.2 |
| The change | 80 to 92 | 46, with refusals |
| Take the slot after the check's workers | 10 to 13 | 39 |
| The check only waits for its turn, and holds no slot | 23 | 4.6 |
| **The reads of a write lose their slot after 1 ms** | 2.5 | 1.8 |

The later rows are one run each. Reads that use a core end within the lease, so the slots still bound them.

**Test.** `TestWritesThatWaitForTheDiskDoNotKeepTheSlotsFromANeighbor`.
