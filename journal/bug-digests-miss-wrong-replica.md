# The digest comparison missed wrong replicas

**Found by** a model's review of the failures that other tests had found.

**Symptom.** Replicas that lacked acknowledged writes or thousands of records stayed `current`.

**Cause.** Samples were compared only at equal store indexes, which a replica that missed the last write lacks. The digest is maintained from writes,
so lost records left it correct. A restart forgot a dispute or a failed verification.

**Fix.** Samples of one `SampleDigests` entry are compared. The digest is recomputed from the records after a range restore, and on the exporters of a
move or full repair that ended with another digest. Disputes and failed scans are in the store's state. No full copy is made while two peers dispute
each other, since it would give either a majority.

With the fixes of the double election and of the excise disabled, the original cases were run again with separate processes. The comparison found the
first one's wrong replica. That replica then served nothing, and had not finished its repair after 90 s, probably because its catalog was wrong too.
The rescan found the lost records in both cases of the excise, and every record was readable at their end.

Two limits have no fix. A wrong leader answers until the next comparison or the end of the rescan, unless every read asks a majority. And of two
copies that differ while the third is down, each can be consistent with itself and with the log that remains, so nothing shows which is right. Neither
serves.

**Tests.** `TestReplicaThatMissedTheLastWriteIsFoundByItsDigest`, `TestRestoreThatLosesRecordsIsFoundByTheRescan`,
`TestRescanFindsWrongRecordsDurably`, `TestDisputeSurvivesARestartWhileThePartitionIsOwned`, `TestPeerCanRequestARescan`,
`TestKnownIssueCorrectCopyIsUnavailableBesideAWrongOneAndAnOutage`, `TestKnownIssueWrongReplicaAnswersUntilDigestsAreCompared`.

**Cost.** A rescan reads the whole store at the pacing rate, and a restart begins it again. A move's source keeps its copy meanwhile. A dispute whose
third replica is lost needs an operator.
