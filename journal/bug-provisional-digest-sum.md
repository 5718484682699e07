# `partition show` and `list` gave a wrong digest and key count after splits

**Found by** a model-run tester, who described an unchanged partition of 5,000 keys during 60 splits, and got 5,001 keys as exact.

**Cause.** The errors of provisional ranges cancel, but a correction moves one range's error to another. The control group read all ranges
twice, compared which were provisional, and summed the second read. A correction during that read, after its own range had been read,
changed the other range unnoticed.

**Fix.** It reads three times, and sums the middle read if the others agree. Every correction makes one range exact, so none can lie between
them. If a group has removed the store that cancels a range's error, it omits that digest, and the sum is marked as provisional.

| Option | Why not |
| --- | --- |
| Sum the first of two reads | A correction during it, before its own range is read, is missed likewise. |
| Report each range's provisional index | It needs a new field, which the released nodes do not set. |

**Cost.** Three calls for each range instead of two, while any digest is provisional.

**Test.** `TestSumOfProvisionalRangesIsExactAtAnyCorrection`. [The export's figures](bug-node-export-replay.md) were wrong for another reason.
