# A repeated restore started from zero after a long sort

**Found by** a model-run tester, who slowed the second command until its sort of the backup's changes outlasted `--resume-timeout`.

**Cause.** The sort preceded the first call for the restore, so nothing renewed the unfinished copy.

**Fix.** The restore begins first, and is renewed during the sort. A name that exists is now refused before the sort too. `load` still sorts
first, because the digest that identifies its copy follows from the sort; its documentation says so.

**Test.** `TestRestoreIsRenewedWhileItSortsChanges`.
