# An incomplete export or import exited 0

Model-run tests of the operator's tools suspected or saw these, and the tests below reproduced them.

| Fault | Cause | Fix |
| --- | --- | --- |
| A transfer that spanned a drop and a creation succeeded with records missing. | Each request names the partition only by name. | Both commands compare the creation's range of write positions at their start and end. |
| The import of a failed export succeeded. | A prefix of an export is a valid file. | The export ends with a line that is no record. |
| `node export` into a closed pipe left its temporary copy. | SIGPIPE ended the process. | It ignores the signal, and fails on the write. |

Writing that line for every failure was tried first, but a refused command must print nothing. The manual's pipeline therefore sets `pipefail`.
An import still writes its remaining records to the new partition before it fails.

**Tests.** `TestTransferFailsIfItsPartitionIsCreatedAgain`, `TestNodeExportToClosedPipeLeavesNoCopy`. **Cost.** Two more reads for each command.
