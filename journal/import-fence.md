# Fencing an interrupted import

## Problem

The docs called repeating an import safe. A proxy held the first batch of an import, the import was killed and repeated,
and the proxy then delivered the batch. It applied, and restored the first of two values of a key. The repeated import had
exited with 0.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Wait until old batches have expired | The answer would depend on a clock. |
| Send only each key's last value | Needs two passes and memory for every key, cannot read standard input, and fails if the file is corrected before the repeat. |
| Make each batch conditional on the partition's version | 16 batches are in flight, and other clients write other keys. |
| An exclusive session per partition | Loading one partition from several files at once works today, and would stop. |
| A counter in the store's state | Moves and repairs would have to carry it. |
| **A fence in the catalog** | Chosen |

## Design

An import first commits `AdvanceFence`, and sends the resulting fence with every batch. The catalog refuses a batch with any
other fence when it applies the entry, so the order of the log decides.

The refusal carries the current fence, and a running import sends the batch again with it. A killed import cannot. That
separates dead imports from concurrent ones without detecting a death. A delayed `AdvanceFence` only costs a resend.

The fence is the ID of the creation or move that made the group the owner, and the log index of the last `AdvanceFence`.
A move changes it without carrying anything. The first guess was the store ID and the epoch, but a restarted copy's store ID
is unique only in its group, and the epoch starts again when a partition is created again.

The cost is one log entry for each import, 18 bytes for each batch, and up to 16 resent batches for each move or other import.

A plain `Put` or `Batch` with an unknown outcome can still apply late. Fencing those would need every client to advance the
fence, and the docs never promised it.
