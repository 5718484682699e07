# `node export` trusted a wrong copy, and could not reach intact records

**Found by** a model-run test of damage.

**How it showed.** It printed 400 wrong records as "1000 records" with the right digest. It stopped at the first damaged block, after 1,300
of 13,000 records. It could not read the old copy that a full repair keeps, although only that copy had a record.

**Cause.** It reported the maintained summary, used an ordinary scan, and opened only `stores/ID`.

**Fix.** It hashes what it prints, continues past damage, and fails with the damaged ranges unless the digest matches. `--superseded`
selects the old copy.

**Tests.** `partition.TestScanReadableContinuesPastDamageAndFails`, `partition.TestScanReadableFailsIfRecordsDifferFromDigest`,
`deploymenttest.TestNodeExportReturnsKeptCopy`.

**Cost.** The records pass through a chunk in memory, which takes more CPU time. Not measured.

**Still open.** No replica fetches from a superseded copy by itself, so the operator must combine the exports.
