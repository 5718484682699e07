# Catching up with writes to a moving partition

## The problem

A move must complete while its partition is overwritten at 30 MB/s, and writers are never throttled. The first such
benchmark (500 MB of 16 KiB values) stayed in `catching_up` for 14 minutes, about 1 s behind, and its source group reached term 90.

Other jobs shared the machine throughout: its load average on 32 cores was 12 to 250. Each figure below names its load.

## What limited it

The first guess was the cutover's prediction. It was wrong: with `--fixed-bulk-rate 2GB` the unchanged code completed in 6.0 s with a
cutover of 89 ms (load 98, data in memory). The prediction only reported a change stream that was no faster than the writes:

- One batch of at most 8 MiB was in flight, so the times of export, staging, apply and a flush added up.
- The leader exported every batch, and paid for one read and three sends: 120 MB/s of its rate for 30 MB/s of changes.
  Compactions take up to half of the same rate.
- While chunks remained, one batch per 2 s carried 4 MB/s, and waited in the pacer behind the window's older streams.
- The exporter found each value with a seek, which reads a block of the bottom level although the key is in the memtable.

## The changes

1. Up to 4 batches are in flight, each starting where the previous one ends. A batch goes to an idle follower while the leader still
   holds one. Inline batches stay serial, so a light load's final batch waits for nothing.
2. A batch that ends at its size limit is followed at once, also during the copy.
3. A follower whose export took over 250 ms gets no batch for 5 s. The final batch prefers the leader.
4. Change batches are a job of their own in the pacer, and alternate with chunks.
5. Values are read from a Pebble snapshot with `Get`, which stops at the newest level that has the key.
6. The staged batches of one second share a flush, which does not block the apply. Their files are kept until then.

`TestMoveConvergesUnderOverwrites` simulates 30 MB/s. The table has the seconds from full coverage to the end of the move; "no" is over 30 s.

| Variant | 20 GB, nodes at 400 MB/s | Nodes at 50 MB/s | Source followers apply up to 3 s late | Two crashes |
| --- | --- | --- | --- | --- |
| Before | 10.9 | no | 4.0 | 6.2 |
| **All changes** | 0.3 | 7.9 | 6.8 | 1.2 |
| Without 1 | 0.6 | no | 4.0 | 4.0 |
| Without 2 | 7.6 | 7.9 | 6.8 | 3.1 |
| Without 3 | 0.3 | 7.9 | no | 1.2 |

With 2, the 20 GB copy takes 55.5 s instead of 51.9 s, and leaves no backlog. The simulation models neither the pacer nor reads nor the
time of a flush, so 4 and 6 have no figure of their own.

Real processes ran alternately with 300 MB, `native`, data in memory, light other traffic, `--fixed-bulk-rate 150MB` and a timeout of 20 s.
The load was 55 to 88 in the first round and 12 to 18 in the others.

| Variant | Seconds | Write gap, ms |
| --- | --- | --- |
| Before | timeout, timeout, timeout | |
| **All changes** | 16.6, 14.3, 17.5 | 133, 88, 71 |
| Without 5 | 17.9, timeout, timeout | 125 |

### A failure

The first version of 6 also deferred the flush of the final batch. Simulation seed 219 then lost a committed partition's last changes: one replica
lost its staged files and crashed just after the cutover, and another lost its disk. A Prepare now flushes at once.

### Not built

- Change batches that bypass pacing. The move would always complete, but no longer yield to the destination's clients.
- Leaving keys outside the coverage out of a batch. It would halve the changes sent during the copy, but a receiver would have to check
  each batch's range against its coverage.

## Elections without a fault

A temporary watchdog printed the Raft loop's stack whenever an iteration took over 180 ms. The memtable stalls were not the cause: stores apply on their own
goroutines. Starved of CPU (load 60 to 250), the loop sent and answered no heartbeat for up to 4.3 s in two cases:

- It took the catalog's lock once per entry, and each `Lock` waited until the thousands of readers that the previous `Unlock` had woken were scheduled. Consecutive
  writes now share one lock.
- At 30 MB/s the log's cache of 8 MiB holds 0.3 s. Beyond that the loop read entries from the log's files: all committed ones in one iteration, and up to 64 MiB
  for one acknowledgement. Each phase of an iteration now ends after one tick, and at most 16 MiB are in flight per follower.
  The runs here also applied at most 2 MiB at a time. That limit is back at 8 MiB: its gain was never measured by itself.

With both fixes the stalls sampled in a run at load 80 to 105 were about 0.2 s, and that run still had two elections. A node that gets no CPU
for an election timeout is, to its peers, a paused node. The nine runs of the previous table all had both fixes, and two of them had one election.

## Limits

Change batches yield to the foreground like chunks. A move cannot complete while the controller holds either group's rate, less its compactions, under
the write rate. `limited_by` then names the latency.

**With the controller on, the benchmark has not completed on this machine.** Two runs with 500 MB and the full traffic, on a disk that
all nine nodes and other jobs shared (load 22 to 40), reached their timeouts of 40 and 90 s. They had no election. The destination's latency limited both, and the
backlog stayed between 5,000 and 26,000 writes. The benchmark still has to be run on an idle machine, or on separate ones.

## Open: two cores

In a run of all tests on two cores, while a 5 GB benchmark used the same disk, `TestMoveCompletesUnderOverwrites` failed: the move stayed in
`catching_up` for 90 s, 1,277 writes behind at the end, and the source changed its leader twice with no fault on it. The likely cause is
that no change batch was short enough for the mover to freeze, but this was not confirmed. The test is unchanged and was not rerun on two cores.
