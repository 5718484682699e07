# A damaged snapshot index made the embedded example lose writes

Found by a model-run test of the example.

## How it showed

One bit of a lagging follower's `meta.json` changed its snapshot's index from 113 to 513. The follower won an election, and all three nodes lost an
acknowledged write.

## Cause

hashicorp/raft checksums a snapshot's content, and not its term, index or members.

## Fix

Each listing and each opening of a snapshot compares the term and the index with the snapshot's name, which repeats them, and the members with
`-members`. A node with a mismatch exits at its start, and prints its steps. A new checksum was rejected, because it would not cover existing snapshots.

## Test

`TestDamagedSnapshotMetadataIsRefused` in examples/embedded/kv, which started the node before. The reproduction passes.

## Cost

A node with a snapshot refuses a `-members` that has other IDs than its group.
