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

## Test

`TestSlowLinkDoesNotRestartALargeResponse`, `TestConnectionStallsOnlyWithoutProgress` and `TestSocketProgressCountsOnlyBytesThatPrecedeACheck` in client. In one run, the import took 17.4 s and
uploaded 16.2 MB.

## Cost

Three atomic additions for each pair of socket calls, and one `getsockopt` per 10 ms while a check is unanswered. gRPC does not pool the read buffer
of a wrapped socket, so each plaintext connection keeps one.
