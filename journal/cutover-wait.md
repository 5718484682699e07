# Which replicas a cutover waits for

The rule was: wait for each destination replica that answers and knows a leader, unless it has made no progress for 10 s. It failed in both directions.

- After a handover, a lagging replica learns of the new leader last, and did not count meanwhile. Six of six moves with a throttled replica were acknowledged
  while it lacked 12-41% of the data, and nothing said so.
- A follower with 400 ms syncs was current at times, which reset its 10 s. It delayed the cutover by 26 to over 120 s.

The rule is now one timer. It starts when the leader and a majority are current, and only a pause or a manual hold resets it. For 10 s the cutover waits for every other
member that answers. The commit records the members that were not current, and status names them.

| Case | Wait before | Wait now |
| --- | --- | --- |
| A follower with 400 ms syncs, real processes, until the move ends | 26 to over 120 s | 10.2, 10.3, 10.3 s |
| A lagging follower that knows no leader, simulated | 0.3 s | 10 to 11 s |
| A follower with slow downloads, simulated | 17.4 s | 10 to 11 s |
| A follower that applies 0.35 s late, simulated | 15.1 s | at most 11 s |

Waiting for as long as a replica gains ranges would give three copies at the acknowledgement more often. It was rejected because one slow disk then decides when a
2 TB move ends. The cost is a partition with two copies until the repair ends; the source keeps its copy meanwhile, and [log-cap.md](log-cap.md) covers a further outage.

Two related faults came from reading the code:

- The window also waits for a slow download, for up to 3 s, which can make every batch too slow for a freeze. The end of the timer therefore selects the strict straggler limits.
- A new mover knew no previous batch, so after a handover at the source any replica with every range counted as current. It must now have applied what the earlier movers proposed.

A new leader of the source starts the timer again.
