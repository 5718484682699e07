# The output of a killed export imports without an error

Found by a model-run test of the store.

**Symptom.** After SIGHUP or SIGKILL had ended `export`, `import` read 1,820 of 60,000 records from its file and exited 0.

**Cause.** Each write ended with a whole line, and only the command itself marked its output as incomplete.

**Fix.** Until the export ends, every write stops inside a record. Writes are at most 4 KiB, which a pipe takes atomically. An
export that is killed before its first record leaves an empty file, like that of an empty partition.

A full disk could still cut a write at the end of a line, so a file is then shortened by that end.

**Test.** `TestExportIsValidOnlyAfterItsLastWrite` and `TestExportThatFillsItsDiskEndsWithAnInvalidLine`.

**Cost.** One system call for each 4 KiB instead of 256 KiB. The effect on the rate was not measured.
