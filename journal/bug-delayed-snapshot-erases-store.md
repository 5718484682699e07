# A delayed snapshot erased records

**Found by** a model-run test of the library.

**Symptom.** A follower lacked 35 of 200 records, and had the right digest.

**Cause.** `Restore` accepted a snapshot below the applied index, and deleted a newer store in the background. The replay wrote into that store
meanwhile.

**Fix.** `Restore` and `Apply` ignore what the catalog has applied already, and a new copy waits for the removal of its ID.

**Tests.** `TestDelayedSnapshotAndRepeatedEntriesAreIgnored`.

**Cost.** None.
