# Overwrites of a few keys forced a full re-send

**Found by** a model-run test at scale.

**How it showed.** A follower missed 320 MB of overwrites of 1,000 keys, and received 203 MB for 247 KB of changed records.

**Cause.** The change index lists writes, not keys, so it passed its limit and dropped the follower's index.

**Fix.** Before it raises the floor, a trim tries to merge its oldest records, and keeps only the last entry of each key among them.
Each entry stays at its log index. One record for all of them would be smaller, but a receiver that changes exporters between two batches
would then miss keys. My first attempt merged only if the index was under a quarter over its limit, which an import's batches exceed at once.

**Tests.** `TestOverwritesOfFewKeysKeepTheChangeIndexFloor` and `TestLargeBatchesOfFewKeysKeepTheChangeIndexFloor` failed before.

**Cost.** Each trim first reads up to 4 MiB of distinct keys, or up to 40 MiB of repeated ones, while the store's writes wait. Not measured.

**Not covered.** A merge holds 4 MiB of distinct keys, or a quarter of the limit. Beyond that the floor rises as before.
