# The kept copy, reverse moves and long pauses

## A cancelled reverse move deleted the kept copy

A reverse move applies its changes to the kept store in place. `BeginIncoming` marked the reversed move finished and gave the store to the
new move, so a cancellation deleted it: with `--keep-source 24h`, one `move cancel` made the move irreversible.

| Option | Verdict |
| --- | --- |
| The reverse move fills a hard-linked checkpoint of the kept store | Not built. Every replica would have to clone at one log index, also one under repair. A second reverse move would start from the activation again, which the change index may no longer list. |
| A cancellation returns the store, and the next move starts from the activation | Wrong. The records are safe, but `BeginMove` forgets `max_export_index`, so a batch from a lagging exporter gives a false digest mismatch. |
| **Both moves share the store, and the next reverse move continues from its checkpoint** | Chosen. |

- A store is removed when its last user ends (`selectIfUnused`). That one rule covers a cancellation, an expiry during the reverse move, a drop, and a
  newer move that arrives before the older one's discard.
- A later `BeginIncoming` is no store command, so the checkpoint survives. The cancelled move's commands name its ID, and are refused.
- `BeginIncoming.preserves_previous_move` is false in older log entries, which replay as they first applied.

## The redirect

The same command replaced the partition's record, and with it the redirect. A client with the old route then needed the control group. The record now
keeps a redirect until the activation. It points to the move's source, which is more recent than the group that this one handed the partition to.
Once the move is prepared, the refusal is `REASON_CUTOVER`, which lasts through failed attempts. It carries the same route, and the client follows it if its epoch is newer.

Adding restarts to the catalog's random test found another fault in that function: a delayed restart lowered `highest_id` below a later move's fence.

## A full change index

At 5,000 writes/s the 4 GiB index is full after 4.8 hours. A reverse move then aborted, although its dry run had passed.

| Option | Verdict |
| --- | --- |
| Keep sending changes to the kept copy | Not built. It doubles every write for the whole retention, for a rollback that is rarely used. |
| Compare range digests, and copy the ranges that differ | Not built. It reads both copies in full, and after 80 million uniform writes every range differs. |
| Copy into a second store, and keep the first | Not built. It needs twice the disk space, so the reverse move could be refused. |
| **Replace the kept store, and copy in full** | Chosen. It reuses the restart of [copy-restart.md](copy-restart.md). |

A digest mismatch or a lost staged file on the kept store has the same remedy, since its cause can be older than this move. The new store gets no second
chance. If the full copy is cancelled, no copy is left, but the move stays reversible until its retention ends.

The dry run asks the owner's replicas. The backlog's size in the index is exact after one seek, because each record holds a running total. The size of its keys
and values comes from 32 samples of 128 KiB; the test requires 2% with values that grow throughout. A key counts once for each write, so overwrites make the
estimate too high.

## A pause

A pause past the index aborted the move at its resumption. Now a paused move sends changes, but no chunk, while its backlog is over a quarter of the
index's limit. A trim leaves three quarters, so half of the limit is the margin. Those batches have the minimum rate of a catch-up.

The mover first estimated the backlog from the index's growth since it had started. That is why the old allowance jumped after a leader change, and it would have
let the index overflow. Comparing the checkpoint with the middle of the index's log interval, as a repair does, fails when large entries follow small ones.
Each source replica now measures the backlog for every `WatchStore` call.

A destination that cannot receive, because its disk is full or it has no majority, still loses the move when the index overflows. `pause_allowance_ms` now
describes only that case.

2,000 simulation seeds had 5,344 committed reverse moves, 390 restarts and no violation. The simulator does not measure backlogs, so
`scenario.TestPauseOutlastsTheChangeIndex` checks the pause, with real processes and an index of 1 MiB.
