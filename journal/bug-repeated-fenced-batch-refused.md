# A fenced batch that had applied was refused when it was repeated

Found by a model-run test of the client.

## How it showed

A plain gRPC client repeated a batch with its write ID after a move, and got `REASON_INVALID` although the first attempt had applied.

## Cause

The catalog checks the fence before the store looks the ID up.

## Fix

After that refusal, the node proposes a write with `is_result_lookup`, which returns the kept result and otherwise leaves the ID unused. Passing the
refused batch itself to the store was rejected: the catalog would have to tell every consumer of the log not to apply it.

## Test

`TestRepeatedBatchReturnsItsResultAfterTheFenceHasChanged` in internal/testing/scenario.

## Cost

One small log entry for each batch with an ID and a stale fence. The log has a new field.
