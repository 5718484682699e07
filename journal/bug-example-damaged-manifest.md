# A damaged manifest hid records of the embedded example

Found by a model-run test of the example.

## How it showed

After one bit changed in Badger's `MANIFEST` on a stopped node, that node started and served 1 of 201 records.

## Cause

Badger takes the record for a torn tail, and deletes the tables that it no longer lists. The store's state survived in a memtable.

## Fix

`OpenStore` compares the records with the digest, and returns `ErrDamaged` if they differ. The library then repairs the store.

## Test

`TestStoreThatHasLostARecordOpensAsDamaged` in examples/embedded/moves.

## Cost

A start reads every record once more before its store serves.
