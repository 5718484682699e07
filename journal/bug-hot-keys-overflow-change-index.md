# Overwrites of a few keys forced a full re-send

**Found by** a model-run test at scale.

**How it showed.** A follower missed 320 MB of overwrites of 1,000 keys, and received 203 MB for 247 KB of changed records.

**Cause.** The change index lists writes, not keys, so it passed its limit and dropped the follower's index.

**Fix.** A trim reads the records that it removes from the newest to the oldest, and keeps the last entry of each key until a budget is
used. Each entry stays at its log index. One record for all of them would be smaller, but a receiver that changes exporters between two
batches would then miss keys.

Two earlier attempts merged the oldest records either wholly or not at all, and passed their tests but not the reproduction. An import's
batches exceeded the first one's limit, and the distinct keys of the initial load made the second give up.

**Tests.** `TestOverwritesOfFewKeysKeepTheChangeIndexFloor`, `TestLargeBatchesOfFewKeysKeepTheChangeIndexFloor` and
`TestOverwritesOfFewKeysDisplaceOnlyOlderChanges` each failed before. Three tests overflowed the index with repeated keys, and now use distinct ones.

**Cost.** A trim removes at most 32 MiB beyond the excess, and delays one batch of writes. With a limit of 128 MiB, on a busy machine,
that batch took 26 to 37 ms with distinct keys, and 116 to 125 ms with 1,000 repeated ones (three trims each).

**Limit.** The budget is a sixteenth of the index's limit, and at most 2 MiB. With more hot keys than that, the floor rises as before.
