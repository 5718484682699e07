# The embedded example hid the key "/", and accepted a revocation from an operator

Found by a model-run test of the example. The second case was found by reading the code.

## How it showed

1. A read of the stored key `/` returned 404.
2. `POST /commands` accepted an `abortMove` with `isRevoked`. That reverts an undelivered commit, so both groups could own the partition.

## Cause

1. The router of `net/http` takes the segment `%2F` for a trailing slash, which a wildcard of one segment does not match.
2. The example passed every field of `AbortMove` on.

## Fix

The key is the rest of the path, and a request with `isRevoked` gets status 400.

## Test

`TestKeysWithSlashesAreReadable` and `TestBadRequestsAreRefused` in examples/embedded. Both failed before.

## Cost

None.
