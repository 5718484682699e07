# A partition was not found after its creation had returned

Found by a model-run test of the client.

## How it showed

While other goroutines polled a new partition, about 10% of the writes that followed `CreatePartition` returned `ErrNotFound`.

## Cause

Calls share a lookup. A call joined one that had begun, and been refused, before the creation.

## Fix

A final refusal counts only from a lookup that began after the call. Otherwise the call starts or joins the next one.

## Test

`TestCallIgnoresNotFoundOfAnEarlierLookup` in client. On a real cluster, 0 of 300 writes now fail.

## Cost

One more lookup for a call that joins a refused one.
