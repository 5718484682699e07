# Reading a write's keys before it is proposed

## The problem

A write needs the previous record of each key, to update the digest. In a model-run test, one `Put` to a block that every replica had lost was committed, no replica could apply it, and
every other key of the partition then timed out too.

## Options

| Option | Result |
| --- | --- |
| Refuse writes to the ranges that the leader knows to be lost | Free, but the knowledge is not stored, and the scrub stops at its first damaged table. A restarted leader, or a write that is the first to meet the block, would still stop the partition. |
| Apply the write without the previous record | The digest would be unknown for good, and replicas that can still read the record would differ. |
| Let the replicas agree to skip the write | [Unsafe](bug-damaged-results-block-move.md): a replica may have applied and acknowledged it. |
| **The proposer reads all that the write needs, every time** | Chosen. It needs no knowledge of the damage, and no new command. |

The check covers the condition's key, each mutation's key, and the stored write results that the write's ID needs. It runs after the write limit has admitted the write, so its memory is bounded.
The refusal is retryable, because the leader restores the block or hands over.

The check is of use only if the apply needs nothing more. It did need more in two cases. A dense batch is read by a scan, which also crosses the blocks between its keys, and Pebble's point read
continues past a deletion into the older tables. After such a failure, the store now reads each key by itself.

A write can still stop its partition if the last copy of its block is lost after the check and before the write is flushed.
