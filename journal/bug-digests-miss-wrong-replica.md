# The digest comparison missed wrong replicas

**Found by** a model's review of the failures that other tests had found.

**Symptom.** Replicas that lacked acknowledged writes or thousands of records stayed `current`.

**Cause.** Samples were compared only at equal store indexes, which a replica that missed the last write lacks. The digest is maintained from writes,
so lost records left it correct. A restart forgot a dispute or a failed verification.

**Fix.** Samples of one `SampleDigests` entry are compared. The digest is recomputed from the records after a range restore, and on the exporters of a
move or full repair that ended with another digest. Disputes and failed scans are in the store's state. No full copy is made while two peers dispute
each other, since it would give either a majority.

**With the fixes reverted.** A scratch build sent vote requests before their sync, and used Pebble's public excise and `IngestSplit`. One run of
each case, with separate processes:

| Case | Result |
| --- | --- |
| A restore drops the records of a second damaged table | The rescan found each of three replicas within 0.9 s. Every record was readable at the end. |
| The same after transient read errors | Found within 0.1 s |
| A double election leaves a follower without acknowledged writes | The comparison found both of its stores. One repair never ended, because the catalog was wrong too. |
| A double election leaves a follower without a move's commit | **Not found.** After 20 s the follower was `current`, and as leader it answered for the moved partition. |

In the last case the peers no longer owned the store, so they had no sample of it. Each sample now includes a digest of the owned stores and their
last indexes. A replica that differs from one peer serves nothing until a majority confirms it, and one that differs from a majority is fenced.
Both double elections then ended with the wrong node fenced (`TestReplicaThatAloneOwnsAPartitionIsFoundByItsDigest`). Hashing the whole catalog
was rejected, because correct replicas have different tables of terms. The node does not rejoin by itself: it may have acknowledged writes.

A restored copy [answers no client until its rescan ends](bug-restored-copy-answers-unverified.md).

Two limits have no fix. A wrong leader answers until the next comparison. Its state can be one that another valid log would have produced, so no
local check can tell; every read and write would have to wait for the digest of a second store. A shorter interval narrows that window, and cannot close it. And of two
copies that differ while the third is down, each can be consistent with itself and with the log that remains, so nothing shows which is right. Neither
serves. The same two disks result whether the first or the second applied a truncated entry wrongly, so any rule that serves one is wrong in one of those histories.

One case has a proof. If a majority has confirmed one of the two digests at the same store index, that copy serves, and the other is repaired from it
(`TestDigestThatAMajorityConfirmedDecidesADisputeDuringAnOutage`, `TestConfirmationDecidesADisputeOnlyUntilTheStoreChanges`). The next write or restart ends a confirmation.

**Tests.** `TestReplicaThatMissedTheLastWriteIsFoundByItsDigest`, `TestRestoreThatLosesRecordsIsFoundByTheRescan`,
`TestRescanFindsWrongRecordsDurably`, `TestDisputeSurvivesARestartWhileThePartitionIsOwned`, `TestPeerCanRequestARescan`,
`TestKnownIssueCorrectCopyIsUnavailableBesideAWrongOneAndAnOutage`. The [record check](record-check.md) came later.

**Cost.** A rescan reads the whole store at the pacing rate, and a restart begins it again. A move's source keeps its copy meanwhile. A dispute whose
third replica is lost needs an operator.
