# The embedded example deleted a move's source without a read-back

Found by a model-labelled review of [the scrub](scrub.md).

## How it showed

A store reported a read-back of files that were damaged, after which a source deletes the only intact copy.

## Cause

The store reported its applied index as its `ReadBackIndex`.

## Fix

`member.ReadBack` reads an activated store in the background and compares it with its digest, for any host. A difference starts a repair. The example
first flushes Badger's memtables, and caches no block. Badger maps its files, so the read can still come from the page cache.

## Test

`ReadBackFindsDamage` of `movetest.TestStorage`, and `TestReadBackReportsOnlyRecordsThatMatchTheDigest` in move/member.

## Cost

The source of 300 MB was deleted 7 to 8 s after the cutover instead of at once. A destination node's requests wait for the flush.
