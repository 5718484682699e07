# A split reverted the declared atomic prefix

**Found by** a model-run tester. The control group was restored from disks that preceded a `partition set --atomic-prefix`, which the manual permits. A split then cut through
a prefix, and replaced the declared prefix by the earlier one. Reading the code showed the converse: a restored data group enforced and reported the prefix of its disks.

**Cause.** Each split first sent the directory's prefix to the group under the split's own ID, which is higher than that of any declaration. A forced recovery did not send it at all.

**Fix.** A catalog keeps the declaration with the higher ID, so the directory now stores that ID and repeats a declaration only under it. It does so before a restored group serves,
and before a split if the two differ. If the group then still has another prefix, that is the later one, and the directory adopts it. A rebuild takes both from the catalogs.

The ID is stored from cluster version 6 on. Without it, the directory uses the lowest ID after the store's arrival. That replaces only a prefix that came with the store.

A second tester showed that this ID is too high once the control group has been restored. A move that the restored records start carries the later prefix, and the directory then repeated the
earlier one under the move's ID plus 1. Records that can have been restored now use the stored ID, or else the lowest one after the partition's creation.

| Option | Verdict |
| --- | --- |
| Count a declaration as an operation of the group, so that the records become old | Rejected. Declarations of earlier releases would make current records old, and a permitted restore would need a rebuild. |
| Let the group always win | Rejected. A restored group would drop an acknowledged declaration that the directory still has. |
| Repeat the declaration under the highest ID | Rejected. Restored records would revert the prefix at the group's next accepted reboot. |

**What remains.** If a prefix was replaced before the finalization of version 6, a group that is restored to between the two declarations keeps the first. `partition show` reports it, and splits respect it.
After any restore or accepted reboot of the control group, a moved store also misses a declaration that has no stored ID, or that was interrupted before the move, until `partition set` is repeated.

**Tests.** `TestDeclaredAtomicPrefixOutlastsRestores`, `TestAtomicPrefixThatRestoredRecordsLackOutlastsAMove`.

**Cost.** A split reads the range once more, and proposes one command less. A forced recovery proposes one command for each range that has a prefix.
