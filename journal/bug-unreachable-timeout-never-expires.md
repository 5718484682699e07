# The unreachable timeout never expired after one answer

Found by a model-run test of the client.

## How it showed

With a timeout of 1 s, a call that had got one redirect was still running 20 s after every node had stopped.

## Cause

The call kept a flag instead of the time of the latest answer, and checked it only between rounds.

## Fix

The timeout runs from the latest answer, and is checked after each attempt. It also ends an attempt whose connection has made no progress for as long.

## Test

`TestUnreachableTimeoutExpiresAfterAnAnswer` in client.

## Cost

A write that the timeout interrupts has an unknown outcome.
