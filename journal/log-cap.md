# The log's cap while a store lacks a majority

The log is truncated once a majority holds each store. With one replica under repair and another down, only one does. At 3 times the retention (768 MiB, some
minutes of ordinary traffic) the destination aborted the move, and lost hours of copying. After the cutover the same state refused every write to the group at 4 times.

| Option | Verdict |
| --- | --- |
| Truncate behind one holder while the move is not prepared | Designed, then dropped. It does nothing after the cutover. If that holder is then lost, the returning replica cannot catch up, so the copy is lost after all. A replica that waits for a file could also truncate commands that it had applied but not flushed, and later count as durable. |
| Refuse writes only to the affected partition | No help. Its earlier entries still pin the log, which is truncated from its start. |
| The lagging replica keeps that store's commands in a side file | Not built. The returning replica would need a third way to catch up. |
| **Raise the cap while the state lasts** | Chosen. One rule serves before and after the cutover, and no durability argument changes. |

- The cap rises by the least available disk space of a live member, to at most 16 GiB, which bounds the replay at a restart. The move is aborted one retention before that.
- It stays raised until the log is below the normal cap. Otherwise writes would be refused from the moment that the replica returns until it has caught up.
- Memory does not follow the log: its index has one element per 32 KiB, and a copy under repair drops its queued commands at each checkpoint.
- A first version kept the normal cap when every replica lagged, as after the loss of a staged file. One short wait for a file at the only holder would then have
  aborted the move. The mover already aborts after a minute in which no replica can apply.

In `scenario/outage_test.go` the group takes 8 retentions of writes in this state. Before the change, the move aborted in one test, and the writes of the other never completed.
The simulator keeps the normal cap, so it still exercises the abort.
