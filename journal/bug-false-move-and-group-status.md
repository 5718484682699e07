# False statements in `status` and on the status page

Model-run tests of the page, in a browser, and of the admin API found these. None affected data.

| Statement | Cause | Fix | Test |
| --- | --- | --- | --- |
| 0 bytes copied, after an election in the source or the control group | A checkpoint that had not been read counted as empty. | The last known figure, or else `unknown` | `TestProgressIsUnknownBeforeTheCheckpoint`, `TestProgressIsLastKnownOrUnknown` |
| No problem, while a group refused every write | Nothing checked the disks. | A problem for each full disk, and for the group | `TestFullDisksAreProblems` |
| Half of a move copied, with every replica at 0% | Only the total counted downloads. | Replicas count them too. Both fall if a new leader fetches them again. | `TestReplicasCountTheDownloadsThatTheTotalCounts` |
| An outage, when one link was cut | The control leader cannot tell them apart. | The text says whose view it is, and that the duration is a minimum. | See below. |
| A list that timed out over a slow link | One call for each partition, in sequence | 32 at a time | `TestLimitedListDescribesPartitionsConcurrently` |
| A write rate above `--max-rate`, with no writes | The average outlasts an import. | It is named only while the version advances. | `TestWriteRateIsNamedOnlyDuringWrites` |
| An absent group with "no samples yet", "none" past the last name, 0 for 0.8 requests per second, collapsed spaces | Shared texts, truncation and HTML | Separate texts, tenths and quotes | `TestPageDistinguishesSmallAndAbsentValues` |
| A column out of view at 901 to 1,100 px | The table is wider. | Cards up to 1,200 px | None |
| No problem, after a group had started on empty disks | Nothing compared it with the directory. | A problem counts its missing partitions. | `TestStatusReportsGroupThatLacksItsPartitions` |
| Three values of `creation_id` for one partition | `CreatePartition` omitted it, and a drop overwrote it. | It is returned, and kept during the drop. | `TestCreationIDNeverChanges` |

**Cost.** One more field in a move's progress, and one in a directory entry.

**A group that is only cut off.** If the control leader reached no node of a group, `status` showed them as down, although they served clients. A change of the wording
alone was tried first. During an outage, the probe now also asks the other control nodes and one data group to fetch the group's status (control/status_relay.go), and reports
the broken link. That costs `status` up to 0.5 s while a group is down, and the first 5 s of a cut still show `down`. Test: `TestGroupCutOffFromControlIsNotReportedAsDown`.
