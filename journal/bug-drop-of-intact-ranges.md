# A drop deleted the intact ranges of a partly lost partition

**Found by** a model-run tester, in two ways.

- A group had lost its disks and waited for its rebuild. `partition drop` without `--with-intact-ranges` deleted the range in the other group.
- A restored group served one range and lacked another. The refusal advised `export --except-group`, which omitted both, and the drop then deleted the served one.

**Cause.** The guard counted only ranges that a group reported as missing, so no answer counted as intact. It also missed a range for which a restored group
had an old redirect. The export selected ranges by their group, and the advice named only one group.

**Fix.** A range is served, lost or unknown (`describePartitionOnce`). It is lost if its group answers without it, while its entry is in no move or merge. The drop needs all ranges
served or all lost. As for a partition without ranges, it also accepts that all are in one group that is down. `--except-group` exports what that group still serves.

The advice now names `export --except-lost-ranges`, which omits only lost ranges. Correcting `--except-group` was not enough: it must work while its group is down,
so an election during the advised export would still have omitted a served range. Both flags name each omitted range, and fail if the listed ranges leave a gap.

**Tests.** `TestDropKeepsIntactRangesWhileAnotherGroupDoesNotAnswer`, `TestRangeThatARestoredGroupOnlyRedirectsIsLost` and `TestExportOmitsNoRangeThatIsServed`.

**Cost.** While one of a split partition's groups is down, its drop needs `--with-intact-ranges`.
