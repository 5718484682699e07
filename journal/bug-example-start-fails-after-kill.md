# A kill during a flush made the next start of the example fail

Found by a model-run test of the library.

## How it showed

The start ended with "while opening memtables ... Create a new file".

## Cause

Badger truncates a file before it deletes it, and cannot open an empty one.

## Fix

`OpenDatabase` first removes empty `.mem` and `.vlog` files.

## Test

`TestDatabaseOpensAfterACrashHasLeftEmptyFiles` in examples/embedded/kv.

## Cost

None.
