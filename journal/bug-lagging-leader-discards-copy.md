# A lagging destination leader discarded the only complete copy

Found by a model-run test of the core. After the source was rebuilt, a destination node that was still fetching chunks became the leader, and its group deleted two complete copies.

**Cause.** The resolver deletes an incomplete copy whose source has no record of the move. It judged that by its own store, which had commands left to apply.

**Fix.** A copy counts as incomplete only if the catalog is current and the store has applied its last command.

**Test.** `TestLaggingCopyDoesNotCountAsIncomplete`. **Cost.** An incomplete copy that no leader can finish applying stays until the partition is dropped.
