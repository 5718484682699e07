# Recovering from a lost majority

## The problem

With two of three disks gone, the survivor holds nearly all of the data, but the group never elects a leader and empty nodes
cannot join. Nothing could read that data.

## Options

| Option | Result |
| --- | --- |
| Rewrite the survivor's membership to one voter | Not built. It is the fastest recovery, but it rolls the catalog back under its old identity. If the survivor missed a move's commit, two groups then serve one partition. |
| Export the Pebble stores alone | Not built. Stores have no write-ahead log of their own, so the export would lack every write since the last flush. |
| Replay the log to its commit index, and export | Loses acknowledged writes. A follower learns of a commit after the client does, and does not sync a commit index alone. `TestRecoveryFromALostMajority` fails this way. |
| Replay the whole log on a copy, and export | Chosen. The survivor's files do not change, and the data returns through `import`, under a new store ID. |

The chosen export can hold writes that were never acknowledged; the command says so. It copies the store instead of linking its
files, so that nothing done to the copy can reach the last replica.

## Known limits

- The control group's records cannot be restored in place. The partitions are intact, and are copied to a new cluster.
