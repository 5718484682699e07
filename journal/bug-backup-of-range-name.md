# A backup of a range's name never ended

**Found by** a model-run tester, who passed a name from `partition show --json` to `backup create`. The command polled the control leader
without a delay.

**Cause.** The loop ended only when all keys were copied, and repeated at once after a round without an error, although the listed ranges were finished.

**Fix.** The name of a range is refused with that of its partition. A round that finishes no new key counts as a failure, so any other
list that does not cover the keys gets the backoff and the timeout, and names the missing keys.

**Test.** `TestBackupRefusesNameOfRange`.
