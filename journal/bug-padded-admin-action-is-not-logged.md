# A padded admin action left no audit line

Found by a model-run test of the store.

**Symptom.** A reverse move with 200 kB in its ignored `partition` field took effect, and the log had only a note of a dropped
line.

**Cause.** The line held the whole request, and the log's buffer drops what exceeds 1 MiB.

**Fix.** An admin request is limited to 8 KiB, so its line fits. Cutting the line was rejected, because padding would then hide
the fields after it.

**Test.** `TestLargeMetadataAndControlRequestsAreRefused/admin_action`.

**Cost.** None for a valid request.
