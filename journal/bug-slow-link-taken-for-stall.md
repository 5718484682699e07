# The client took a slow link for a stalled connection

Found by a model-run test of the client.

## How it showed

An import of 12 MB failed over a healthy link of 8 Mbit/s. An export moved four times its size.

## Cause

A health check waits behind the connection's data, and its age alone decided that the connection had stalled. Each large call was abandoned and sent
again.

## Fix

A connection has stalled only while it receives nothing, and the peer acknowledges none of the bytes that precede the check. Later bytes do not count,
because a paused node's kernel acknowledges them. The allowance of 1 s per MiB of the request now runs from the last progress. Outside Linux, or with
a dialer that hides the socket, completed writes stand in for acknowledgments.

That was not enough at 2 Mbit/s, where an import's 16 batches waited for each other until their retry timeout. A longer allowance for a
connection with a backlog did not help, in three runs. `import` now starts with one batch in flight, and adds one only after a batch that took under 3 s.
It then finished at 1, 2, 4 and 8 Mbit/s, and uploaded 12.6 to 15.0 MB (`TestImportAdaptsItsBatchesInFlightToTheLink` in internal/cli).

## Test

`TestSlowLinkDoesNotRestartALargeResponse`, `TestConnectionStallsOnlyWithoutProgress` and `TestSocketProgressCountsOnlyBytesThatPrecedeACheck` in client. In one run, the import took 17.4 s and
uploaded 16.2 MB.

## Cost

Three atomic additions for each pair of socket calls, and one `getsockopt` per 10 ms while a check is unanswered. gRPC does not pool the read buffer
of a wrapped socket, so each plaintext connection keeps one.
