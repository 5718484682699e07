# A restore activates the copy of an earlier cutover attempt

Found by a model-run test of the store.

**Symptom.** A destination was backed up after it had prepared a cutover attempt that did not commit. After its restore, all of
its nodes stayed `lagging`, and `node export` of the partition failed. If a move out of the group was open, `partition drop` was
refused too.

**Cause.** The source's later commit activated the copy of any attempt, and every replica then rejected its digest. The control
group also took a source that refuses reads during a cutover for one that has yet to answer.

**Fix.** An activation names its attempt, and is rejected if only an earlier one is prepared. The copy then stays exportable, and
a move that has not completed can be cancelled. A source that is still receiving the partition counts as one that has lost it,
which permits the drop.

**Test.** `TestCopyFromAnEarlierCutoverAttemptIsNotActivated` and `TestPartitionThatARestoreLeftInACutoverCanBeDropped`.

**Cost.** Such a copy needs an export even if no write came between the two attempts.
