# A damaged meta page shortened the embedded example's log

Found by a model-run test of the example.

## How it showed

After one bit changed in a meta page of the log, the node voted without its last entry, and an acknowledged write was lost.

## Cause

Bolt silently uses the other meta page, which is that of the previous transaction.

## Fix

A node verifies both meta pages at its start. It also keeps the log's last index in the file `log.end`, which shows entries that any other damaged
page has removed from the end. After either failure it exits with the steps to take.

## Test

`TestLogThatHasLostItsEndIsRefused` in examples/embedded/kv.

## Cost

One small write without a sync for each append, and one sync for each truncation of the log's end.
