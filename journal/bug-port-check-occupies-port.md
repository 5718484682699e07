# A local cluster finds its checked port in use

Found by a model-run test of the store.

**Symptom.** One start of a local cluster failed with "address already in use" while many started on one core. It did not repeat.

**Cause.** Probably the check itself: a child process that is forked while its listener is open holds that until its exec.

**Fix.** The check excludes forks.

**Test.** None: the window cannot be opened from outside.

**Cost.** None.
