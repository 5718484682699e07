# Commands failed at 7 s although their endpoints answered

Found by a model-run test of the client.

## How it showed

`put --retry-timeout 60s` failed after 7.3 s while its group restarted. With the first name server down, every data command did.

## Cause

A successful lookup did not count as an answer. With the name server down, two name lookups of 5 s also used up the retry timeout of 10 s.

## Fix

The client keeps the times of its first and latest answer from any node, lookups and probes included. The unreachable timeout runs from the latest.
The retry timeout omits the time before the first.

A client whose only endpoint is in a third group needs three name lookups in a row, and so a retry timeout above 10 s, while the name server is down.

## Test

`TestAnsweredLookupsPostponeTheUnreachableTimeout` and `TestRetryTimeoutOmitsTheClientsFirstConnection` in client.

## Cost

A new client's first calls can retry for up to twice the retry timeout.
