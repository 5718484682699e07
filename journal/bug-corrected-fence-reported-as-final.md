# A valid fenced batch returned ErrInvalid

Found by a model-run test of the client.

## How it showed

`FencedWriter.Batch` returned `ErrInvalid` if its context ended just after a change of the fence. Rarely it ended before its deadline.

## Cause

The client adopted the new fence, but kept the final refusal as the call's last outcome.

## Fix

`adoptCorrection` replaces that refusal by a retryable one before it is recorded, and the next attempt goes to the same node.

## Test

`TestCorrectedFenceIsNeverAFinalRefusal` in client. The reproduction on real nodes now writes one batch first, because a writer's first
batch advances the fence.

## Cost

None.
