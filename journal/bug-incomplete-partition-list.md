# Lists omitted partitions while the control records were old

**Found by** a model-run tester. The control group was restored from disks that lacked a partition, and `status` said so. `backup create --all` and `partition list` omitted that
partition and exited with 0, and `partition verify` denied it.

**Cause.** Only `Lookup` asked whether the records were old or unconfirmed. Other requests had one of two weaker checks, which knew only empty records.

**Fix.** There is one check, `checkDirectoryComplete`. The functions that deny a partition, a move, a group or a node call it, so no request can miss it. `ListPartitions` and an
unbounded `ListMoves` call it too. The status page and the metrics ask for a bounded list of moves, and keep working.

**Test.** `TestOldOrUnconfirmedRecordsDenyAndOmitNothing`.

**Cost.** After a power loss of the control group, `partition list`, `move list` and `backup create --all` are unavailable until every data group has reported or is declared lost.
`status`, and requests for a partition that the records have, still work.
