# Unreadable tables were misclassified, and a large damaged block hung reads

**Found by** model-run tests of the store, of repairs and of client histories.

| Fault | How it showed |
| --- | --- |
| A table is truncated while open | `io.EOF` names no file, so the whole store counted as damaged. Two replicas deleted their stores. |
| A table disappears after its descriptor was closed | Reads failed with "no such file", and the node reported no damage and kept leading. |
| A direct read returns `ENODATA`, as after a medium error | The scrub retried that store for ever, and read no other store. |
| A temporary input of an ingest is unreadable once | The whole store counted as damaged. Found by reading. |
| One flipped bit in a value of 16 MiB | Its reads hung for 6 minutes, and held the read slots of other partitions. |

**Cause.** Errors were classified after they had passed through Pebble, by a list of known ones. In the last row, Pebble tries 327,680
bit flips after a checksum mismatch, only to improve its message.

**Fix.** The file system below Pebble records damage at the read that meets it, with the file's name (`partition/table_reads.go`). Every
error counts, except a lack of descriptors, memory or space. That layer also verifies each block, so Pebble never sees a mismatch. The
scrub uses the same rule, and postpones a failing store without delaying the others.

**Tests.** `TestEveryUnreadableTableDamagesOnlyItsRange`, `TestUnreadableIngestInputDamagesNothing`,
`TestDamagedLargeValueFailsWithoutBitFlipSearch`. `TestOnlyUnreadableTableIsDamage` expected the whole store to be damaged, and now expects one range.

**Cost.** A second CRC-32C of each block that misses the cache: 0.1 CPU s/GB by the profile in [scrub.md](scrub.md). It assumes that
Pebble reads a local table one block or footer at a time; every test that reads a table fails otherwise.
