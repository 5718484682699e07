# An append during a truncation corrupted the log

**Found by** a model-run test of the consensus layer, with no fault injected other than slow syncs.

**Symptom.** After a clean restart, up to three nodes logged "found segment ..., expected one at offset ..." and discarded their logs.

**Cause.** A truncation through the last entry sets the replay offset to the end of the stream. Appends continue while its manifest is
written, and one could join the index's last span, which starts before that offset. The segment with the span's start was released. The next
truncation inside that span stored the span's start as the replay offset.

**Fix.** `planTruncation` closes the last span when it drops all of it, so no surviving span starts before the replay offset. `Reset` and
recovery begin with an empty index, and do not have the mistake.

**Test.** `TestAppendDuringTruncationOfWholeLogSurvivesNextTruncation`. **Cost.** None.
