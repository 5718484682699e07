# Reading a write's keys before it is proposed

## The problem

A write needs the previous record of each key, to update the digest. In a model-run test, one `Put` to a block that every replica had lost was committed, no replica could apply it, and
every other key of the partition then timed out too.

## Options

| Option | Result |
| --- | --- |
| Refuse writes to the ranges that the leader knows to be lost | Free, but the knowledge is not stored, and the scrub stops at its first damaged table. A restarted leader, or a write that is the first to meet the block, would still stop the partition. |
| Apply the write without the previous record | The digest would be unknown for good, and replicas that can still read the record would differ. |
| Let the replicas agree to skip the write | [Unsafe](bugs/damage.md#damaged-results-block-move): a replica may have applied and acknowledged it. |
| **The proposer reads all that the write needs, every time** | Chosen. It needs no knowledge of the damage, and no new command. |

The check covers the condition's key, each mutation's key, and the stored write results that the write's ID needs. It runs after the write limit has admitted the write, so its memory is bounded.
The refusal is retryable, because the leader restores the block or hands over.

The check is of use only if the apply needs nothing more. It did need more in two cases. A dense batch is read by a scan, which also crosses the blocks between its keys, and Pebble's point read
continues past a deletion into the older tables. After such a failure, the store now reads each key by itself.

A write can still stop its partition if the last copy of its block is lost after the check and before the write is flushed.

## Cost

The apply finds the records cached, so the check adds CPU time on the leader and no disk read. These are three alternating runs of `bench traffic --size 200MB --partitions-per-group 1 --reads 1000 --writes 10000
--duration 5s`, with the whole cluster on four cores of a busy machine, and its files in memory. The builds differ only in the check.

| | Without the check | With it |
| --- | --- | --- |
| Load of `small`, MB/s | 30, 31, 28 | 29, 28, 29 |
| Load of `graph` (random order), MB/s | 13, 16, 12 | 11, 14, 13 |
| Write p99 of `small`, ms | 10.7, 6.5, 7.1 | 6.6, 6.0, 8.3 |
| Write p99 of `graph`, ms | 31, 16, 26 | 15, 14, 12 |

These runs resolve no cost in latency, and up to 15% in a load. The highest rate of single writes was not measured. Checking only while damage is known would remove the cost,
and would let the first write to a lost block stop its partition.

### At the peak rate

4,000 concurrent writers of 100-byte values to 100,000 keys, and an `import` of new edges in random order, for 3 s each. The cluster and the client shared four cores of a busy
machine, with the files in memory. The three builds alternated.

| | Without the check | The first check | Now |
| --- | --- | --- | --- |
| Writes/s | 42,600, 43,200, 42,100 | 35,600, 29,300, 33,000 | 36,500, 40,700, 36,600 |
| `import`, MB/s | 24.7, 21.5, 17.7 | 19.4, 17.9, 18.0 | 19.1, 21.4, 19.0 |
| The check's part of the leader's CPU time under those writes, one profile | | 28% | 14% |

The median cost in writes/s fell from 22% to 14%. That in a load is within the noise. Three changes were measured together:

- Growing the stack of each write's goroutine for Pebble took 9% of the leader. A key that is not cached is now read on a reused goroutine. Stack growth elsewhere was still 10%.
- The check of the write results looked the ID up, though it needs only the range that is cached: 2.4%.
- A load's keys were sorted before the filter excluded most of them. With the apply's, sorting took 11% of the leader, and now 5%.

Not built: checking concurrent writes as one sorted batch, as the apply reads them.
