# A client without retries failed a read that it had abandoned itself

Found by a run of the client's tests on overloaded cores.

## How it showed

A read failed with "the connection has stalled", although the leader was serving.

## Cause

The node or path for which the attempt was abandoned had already been tried in that round, which ended the call.

## Fix

An abandoned attempt clears the list of visited nodes, until the retry timeout has expired.

## Test

`TestAbandonedReadIsRepeatedEvenWithoutRetries` in client.

## Cost

None.
