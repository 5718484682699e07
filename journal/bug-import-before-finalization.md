# `import` failed until the upgrade was finalized

**Found by** a model-run tester.

**Symptom.** `import` worked on nodes of the third release. Once they were upgraded it wrote nothing, and named `cluster finalize-upgrade`.

**Cause.** `BatchByRange` always sets `allows_any_prefixes`. The third release discards the field. An upgraded node copied it into the log entry, which then needed cluster version 5.
No upgrade test ran the command line's commands.

**Fix.** At version 4 the leader clears the field, which means nothing there: no partition has an atomic prefix. A read index comes first, because a stale catalog could lack both
the version and a prefix. The fix is in the node, so the fourth release's client gains too. A client that sets the field only after a refusal would have left that client broken.

**Test.** `TestEachCommandWorksOrIsRefusedBeforeTheFinalization`. It also found that `top --keys` was refused at version 4 only if a partition had load.

**Cost.** One read index for each such batch at version 4. A leader that still runs the fourth release at version 4 keeps the bug.
