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

A damaged index, Bloom filter or checksum length gives neither error, and an overwritten page usually holds such a length. A table's iterator does keep
its failure in an unexported field. `SeekItems` reads that by reflection after the seek and after the last item, and compares the current block with its
index entry. Point reads use an iterator too, and so no Bloom filter. Comparing only the entry's key was not enough: two changed bits shifted the whole
list of entries, so its length and the entry's offset are also checked. [Compactions remain open](bug-example-compacts-damaged-table.md).

## Test

`DamageAtRestIsNotServed` and `DamageInUseIsNotServed` of `movetest.TestStorage`.

The reproduction of a damaged value now writes with the earlier release, which has a value log, and then upgrades. Unchanged, it finds no value to damage.
`TestReadOfADamagedValueLogEndsTheProcess` covers that case.
`TestDamageToAnOpenTableGivesNoWrongResult` in examples/embedded/kv overwrites each part of an open table, and changes each bit of its index.

## Cost

A start reads the whole database. Damage stops the node until an operator deletes its database. A point read, and so each written key, seeks twice in
every table whose range has the key: 49 instead of 15 µs with three tables, in one run on a loaded machine.
The check depends on unexported fields of Badger.

A model-run test of the store then measured about 2.5 ms for each new key between two values of 1 MB. 4,096 such keys took 10 s instead of
0.15 s, and 15 of 16 batches timed out. A write now reads its keys in order, and one seek answers for all that precede the item which it
finds. The same case took 0.47 and 0.58 s (`TestNewKeysBetweenTwoRecordsShareTheirBlockReads`). Keys in different gaps still cost a seek each.

The same test found that a damaged index can make each read panic, from which `net/http` recovers, so the node kept leading. A panic in a
read now ends the node, and `TestDamageToAnOpenTableGivesNoWrongResult` accepts no other panic.
