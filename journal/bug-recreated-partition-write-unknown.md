# The first write to a partition that was created again had an unknown outcome

Found by a model-run check of recorded requests.

## How it showed

A client wrote, the partition was dropped and created, and the client wrote again, all within 0.5 s. One lost attempt then ended the call with
`ErrOutcomeUnknown`. Without a lost attempt, 400 such rounds passed.

## Cause

The write's ID had the cached position of the dropped partition. Only a first attempt can correct that.

## Attempts

A client's own `CreatePartition` or `DropPartition` expires the position, which does not help after another client's. The writer cannot take a new
ID either: it cannot tell this from a drop during its call, after which a second application would be wrong. Comparing the partition's age with the
call's would make an answer depend on a clock, and a read before every write would double the calls.

## Fix

The cached position is a lease. It lasts for 0.5 s from the start of the request that returned it, and the control group creates no partition for that
long after the drop of its name, or after a change of its leader. A wrong clock can cause only an unknown outcome.

## Test

`control.TestNameIsReusedOnlyAfterCachedWritePositionsExpire`, `client.TestLostAttemptJustAfterAnotherClientsCreationIsRepeated` and
`client.TestWriteAfterACreationReadsTheNewPartitionsPosition`. The reproduction on real nodes required a drop and a creation within 0.4 s. Its copy
omits that condition, and makes them with another client.

## Cost

Such a creation takes up to 0.5 s longer. While writes take over 0.5 s, each is preceded by one small read.
