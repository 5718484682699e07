# `partition verify` passed a damaged table whose block was cached

**Found by** a model-run test of the operator's tools.

**How it showed.** A record was read, and one bit of its block then flipped on the disk. The verification reported every replica as `ok`.

**Cause.** Its scan uses the block cache and the page cache.

**Fix.** After the scan, each replica reads its table files from the disk with the scrub's check (`move.FileChecker`).

**Tests.** `partition.TestCheckFilesFindsDamageOfCachedBlock`; `scenario.TestVerificationFindsDamageOfCachedBlock` failed before the fix.

**Cost.** A verification reads the partition twice.
