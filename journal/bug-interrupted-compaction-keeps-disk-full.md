# An interrupted compaction keeps a disk full

Found by a model-run test of the store.

**Symptom.** A follower that was killed while a compaction had left under 32 MiB free applied nothing after its restart.

**Cause.** Tables that the manifest does not list were kept until the catalog was current, in case the manifest had lost records.
The catalog could not become current without their space. Under 1 MiB the store was not even opened.

**Fix.** They are removed at the open if every manifest is intact and as long as its copy, and no listed table is missing. Under 1
MiB, a read-only open finds them. A manifest or copy that a power loss has torn still makes them wait for the catalog.

A first version passed its test but not the reproduction: the creation of a marker file deleted the previous manifest's copy.

**Test.** `TestOpenRemovesTheOutputOfAnInterruptedCompaction`. `TestOpenWithDamagedManifestDeletesNoTable` covers the other side.

**Cost.** An open reads each manifest once more.
