# Compactions rewrote a small partition during its move

Found by a model-run test of the store.

**Symptom.** A destination wrote 2.9 times the size of a 16 MB partition, of which a tenth was overwritten during the copy.

**Cause.** Below 256 MiB a store has no level between level 0 and the bottom one. Each compaction of the change batches therefore
rewrote every chunk so far.

**Fix.** While a store lacks a key range, its base level is limited to half of its size. Pebble then adds a level, which takes the
changes.

**Test.** `TestCompactionsDoNotAmplifyAMoveUnderWrites` measured 2.90 before. It now measures 1.24 at the end of the copy, and
1.33 once the deferred compactions have run. Its limit is 1.5.

**Cost.** A read of such a store can visit one more level. Overwrites of a large part of a partition still cause
[sweeps](bug-move-fills-disk.md), which rewrite it.

**Low disks.** The extra level first applied to them too, which showed when a reproduction no longer met the compaction that it
expects there. It keeps overwritten records, as a deferral does. So with under 4 GiB available a store gets none, and still rewrites its chunks.
`partition.TestKnownIssueCompactionsAmplifyAMoveOnALowDisk` shows that, with ratios of 3.8 to 6.4.
