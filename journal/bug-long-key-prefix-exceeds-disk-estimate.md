# Keys with a very long common prefix exceed the disk estimate (open)

Found by a model-run test of the store.

**Symptom.** 4,000 keys with a common prefix of 16,000 random bytes took 195 MB at a move's destination, which had required 73 MB.
Reads took 60 ms. In another test, 40,000 such keys did not load in 70 s. Prefixes of 4,000 bytes passed.

**Cause.** An index entry holds the whole prefix, and is larger than an index block. Each data block then has its own index block
and an entry in the top-level index, which a read loads after a cache miss.

**Bounds.** It is no hang and no unbounded buffer. One store loaded 40,000 keys with a compressible prefix of that length at a
steady rate, in 15 s, and in 22 s with a cache of 32 MiB. Pebble counts the index towards a table's size, so the largest top-level
index had 8.3 MB.

**Options.** The estimate knows only the stored size, the logical size and the key count. With those it cannot tell index blocks
from overwritten records, or long keys from large values. Allowing for the worst case would triple it for ordinary values of 16
KiB, and refuse moves that fit. A fix needs the size of the indexes in every report of a partition, and is not built.

**Test.** `TestKnownIssueLongKeyPrefixExceedsRequiredDiskBytes`.
