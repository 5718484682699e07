# Write overload failed a finished export

**Found by** a model's review of the change that gave `GetWritePosition` the share of writes. `export` and `import` end with that call, to detect a drop.

**Cause.** If the call was refused as overloaded for all of `--retry-timeout`, the command failed, and `export` marked its complete output as incomplete.

**Fix.** The last check is repeated for as long as it is refused as overloaded. The first keeps the timeout, because no work is lost there.

**Cost.** That wait has no limit other than an interrupt.

**Test.** `scenario.TestWriteOverloadDoesNotFailAFinishedExport`, with a proxy that sends the refusals.
