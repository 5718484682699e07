# A MultiGet returned half of a batch after a new creation or a merge

**Found by** two model-run testers, without any fault. After a split partition was dropped and created again, or its ranges were merged, a `MultiGet` of two keys that one batch writes returned `a=468, z=485`.
Forwarding nodes did the same. During an election, the previous release's client also reported the new partition as not found.

**Cause.** The client divided the keys at a boundary of its cached table. It then sent the part for the missing range to the lower range, and joined two reads of that.

**Fix.** Each round of a `MultiGet` divides the keys by the present table, and sends one request once they are in one range. Parts are joined only after
[their validation](bug-multi-get-across-ranges.md), so no table can cause a wrong answer. A lookup now has the creation ID, and another one ends the table. That alone would not have covered merges.
The wrong "not found" had been fixed with the merges: only the lookup of the lowest range denies a partition.

**Tests.** `client.TestMultiGetIsNotDividedAtAnOutdatedBoundary`, `TestRangeTableEndsWithItsCreation`, `scenario.TestMultiGetAfterANewCreationReturnsWholeBatches`. `fault-test` now splits, drops and creates a partition under a running client.
