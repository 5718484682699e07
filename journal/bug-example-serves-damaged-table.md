# The embedded example served a damaged table

Found by a model-run test of the library.

## How it showed

A changed bit was returned with status 200. A zeroed page gave 404, and a scan of half of the records.

## Cause

Badger verifies no block by default. With verification, its reads and compactions take a damaged block for the end of the table, and report nothing.

## Fix

Every table is verified when it is opened, and every block when it is read. Badger formats the two errors of a damaged block before it discards them,
so the example replaces those error values by ones that end the process. A damaged value in an earlier release's value log now does the same, and
another member serves it. Checking tables beside each read was rejected, because it cannot cover a compaction.

What remains, only for damage while the node runs: a table's index and Bloom filter are verified only when it is opened, and a damaged length or
encoding of a block's checksum gives an error that cannot be replaced. Closing that needs a change in Badger.

That is easy to hit. With incompressible values, 3 of 3 pages of random bytes hid records, because a page usually holds the end of a block. A compaction
then drops those records from the node. The [check at the next start](bug-example-damaged-manifest.md) finds that and repairs the store. A periodic
verification would shorten the exposure, but not end it, and has not been built.

## Test

`DamageAtRestIsNotServed` and `DamageInUseIsNotServed` of `movetest.TestStorage`.

The reproduction of a damaged value now writes with the earlier release, which has a value log, and then upgrades.
`TestKnownIssueDamagedIndexOfAnOpenTableHidesARecord` in examples/embedded/kv shows what remains.

## Cost

A start reads the whole database. Damage stops the node until an operator deletes its database.
