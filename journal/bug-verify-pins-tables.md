# `partition verify` kept a second copy of the partition

**Found by** a model-run tester. During a verification's second pass, 118 MB of replaced tables stayed beside a partition of 118 MB.

**Cause.** That pass reads the files, and needs no snapshot. The view stayed open, and kept every table that a compaction replaced.

**Fix.** `View.CheckFiles` closes its view first, for a verification and for a requested rescan. A table that is deleted meanwhile already counted as no damage.
The first pass still holds its snapshot, which it needs.

**Test.** `TestCheckFilesKeepsNoReplacedTable`.
