# `plainkv` and `movingkv` destroyed each other's records

Found by a model-run review of the example.

## How it showed

A group of one node was started once with the other command, and then with its own again. In both directions an acknowledged key was no longer readable.

## Cause

Both commands take the same flags and directory layout. `plainkv` deletes the database before it finds that it cannot read the snapshot. `movingkv` takes
the plain keys for orphaned stores, and replaces the log by a snapshot without records.

## Fix

Each command examines the database's first key before it starts Raft, and refuses the other's. A stored name of the command would not cover existing directories.

## Test

`TestEachCommandRefusesTheOthersDirectory` in examples/embedded.

## Cost

One seek at a start.
