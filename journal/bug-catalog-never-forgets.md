# The catalog never forgot a partition name

Found by a model-run review, and not reproduced on a cluster. Each dropped or moved partition left a record that rejects delayed commands. The catalog must fit one
message, so enough names would have stopped snapshots.

**Fix.** Once a poll shows more than 10,000 such names, the control group proposes `ForgetNames`, which keeps the newest 5,000. One ID then stands for all the others: every
operation up to it has ended. The command lists the names with open operations, which keep their own records, so a long move does not hold the others back.

**Tests.** `TestCatalogForgetsOldNames`, `TestForgottenNameRejectsDelayedCommands`.

**Cost.** A client needs the control group to find a partition whose redirect was forgotten. A host of the library must propose the command itself.
