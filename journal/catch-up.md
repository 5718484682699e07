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
lost its staged files and crashed just after the cutover, and another lost its disk. A Prepare now starts a flush at once.

### Not built

- Change batches that bypass pacing. The move would always complete, but no longer yield to the destination's clients.
- Leaving keys outside the coverage out of a batch. It would halve the changes sent during the copy, but a receiver would have to check
  each batch's range against its coverage. It was built later: [omitted-writes.md](omitted-writes.md).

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

## Under pacing

At first change batches yielded to the foreground like chunks. A move could not complete while the controller held either group's rate, less its compactions, under
the write rate.

Two runs with 500 MB and the full traffic, on a disk that
all nine nodes and other jobs shared (load 22 to 40), reached their timeouts of 40 and 90 s. They had no election. The destination's latency limited both, and the
backlog stayed between 5,000 and 26,000 writes.

Two exemptions from pacing were then tried with the later controller, on 300 MB in memory and 16 saturated cores (load 19 to 39). Neither was kept.

| Variant | Result |
| --- | --- |
| No exemption | Three timeouts at 45 s |
| 3 s of unpaced batches every 30 s, while the backlog is under 128 MiB | Four timeouts at 45 s; in one the backlog reached 1.2 GB |
| After 5 s of catching up, at least 1.5 times the write rate, up to 64 MB/s | Complete in 35.4 and 35.6 s, but the destination's p99 rose 6.4 and 3.2 times, and the promise is 2 |

A trace of the rates then showed where the budget went. The destination used 100 to 140 MB/s, and its change batches got a third of that: compactions
shared the bucket, in larger blocks. The source compacted at 300 to 550 MB/s, and slowed its own reads whenever the rate was cut. The partition's
usual traffic adds to the overwrites, so the changes come to 40 MB/s.

Each row is one 2 GB move on `native`, with the data in memory, and includes the rows above it. The nodes kept about 21 of 26 cores busy.

| Change | Result |
| --- | --- |
| None | 89% copied at a timeout of 40 s |
| A store that is behind compacts at 48 MiB/s or more, in the same bucket | Catching up at 70 s |
| Compactions have their own rate, which doubles with each step of backlog | Catching up at 70 s; a slow period of the machine cut the rate to 5 MB/s |
| A catch-up that advances under 1.5 times as fast as the log gets a steady 56 MiB/s | Complete in 54 and 61 s; the second had ratios of 1.84 (destination) and 2.25 (source) |
| No controller, 200 and 250 MB/s (the first on the old code) | 99 MB/s at 1.83 and 2.94; 181 MB/s at 2.48 and 2.50 |

The minimum rate was kept this time. The earlier one sent single batches unpaced, and this one is a bucket of its own. It does not apply while chunks remain,
so the copy still yields completely.

A wrong guess cost two runs: the lag stayed at 1,500 writes while 58 MB/s arrived, which looked like batches sent twice. The lag was wrong. It
omitted what a full batch leaves out, and is now estimated from the log indexes in that case.

## On capped disks, with a node killed

With that minimum rate, 2 GB moves on 250 MiB/s disks took 221 s or more, and one did not end ([promises.md](promises.md), finding 5). I blamed compactions alone.
The case reproduces on one machine, where a trace of each batch's export, staging and apply showed several causes:

```sh
bulkmover bench --profile reference --shape large --size 2GB --other-size 300MB --overwrite-rate 30MB/s --kill destination-leader --kill-at 0.99
```

| Cause | Evidence | Change |
| --- | --- | --- |
| The minimum rate switched on and off. Any wait reset it, and batches at 2 MiB/s then held the window. A repair had none. | The lag rose from 2,359 to 19,676 writes in the 10 s after the move began to wait for a repair. | Each request of a catch-up or a repair carries a steady minimum: 1.5 times the store's measured write rate, up to 64 MiB/s. The second bucket is gone. |
| The leader was never demoted as an exporter. | It took 3 s for every third batch, and followers 0.15 s: 7 MB/s in all. | Any slow exporter is demoted, for 20 times its export. A limited leader gets no backlog. |
| A change export without an end blocks chunks, and with a backlog one follows another. | Copies stood at 57% and 97% for seconds; in the simulation, at 0% for good. | With a backlog, each batch has an end. |
| No probe becomes quiet during a catch-up, so a new leader had no baseline. | Its rate rose to 199 MB/s with no latency signal. | Such a probe takes the catch-up as its baseline. |
| A cutover needs the destination's leader, even if it is under repair. | By reading; then a simulation. | The mover asks another node to lead. |
| A replica at 11 to 30 MB/s is no straggler, but holds the window below the write rate. | In the simulation, the lag grew for 5 minutes. | After 10 s without gain, the limit for stragglers falls from 3 s to 250 ms. |
| A repair that cannot converge counted as progress. | Finding 9. | Only new key ranges count. |
| Compactions fill the disks. | [large-values.md](large-values.md) | They are deferred during a transfer. |

Each row has a test; those of the first seven were seen to fail without the row's main change. The table has one run per row, with the leader down for 15 s in the first three and 5 s in the others. Steal time varied too much to rank the variants by it.

| Variant | Steal time | Result | Destination and source ratios |
| --- | --- | --- | --- |
| Before | Not recorded | Timeout at 200 s, 204,000 writes behind | |
| The steady minimum alone | 17-31% | Timeout at 240 s, 308,000 behind | |
| With demotion, and omitting rewritten keys | 0-28% | 43 s, before the node returned | 3.07, 4.37 |
| With demotion, and chunks started first | 0-20% | 106 s | 2.89, 3.93 |
| The same, with deferred compactions | 0-5% | 56 s | 1.85, 2.47 |
| `ab2a1ae`, no kill | 0-14% | 53 s | 1.23, 6.53 |
| `ab2a1ae`, the source's leader killed | 0-20% | Timeout at 240 s | |

In the last run the move had caught up after 160 s, but its cutovers failed: the source's leader was out of CPU, with a p99 of 2 s. That workload, which adds the usual traffic on 16 KiB values, takes
3 to 3.7 of its four cores, with or without deferral. The admission limit in [overload.md](overload.md) came later.

### Tried and not kept

- Omitting from a batch the keys that are written again later. At a backlog of 12,000 to 28,000 entries it advanced 26% further per byte. The design's invariant permits it, but the
  simulation checks a stronger one, that each key has its value at the checkpoint or a later one. That check seemed worth more than the gain,
  until larger backlogs showed otherwise ([omitted-writes.md](omitted-writes.md)).
- Starting chunks before change batches. It also ends the starvation, but every owner of a session must remember it, and one simulation no longer reached its case.

### Two more gaps in the minimum rate

- **A replica that missed a batch fetched it with no minimum rate,** while its peers keep a file for 10 s. In finding 10, two destination replicas needed repairs of 23 and 32 s
  with no fault, and the second delayed the move's end. This is their probable cause, by reading. An `Ingest` now names its batch's rate, and a fetch asks for twice that.
  The change has no figure of its own.
- **A long repair could start over indefinitely.** Its batches had no minimum while chunks remained, and queue behind them. In a simulation of 8 GB, with a change index of about 30 s and slow batches, it did not
  end in 5 minutes. With a backlog and its checkpoint in the older half of the change index, a repair now sends only changes, at the minimum rate, and that run starts once.
  A move has an index of 4 GiB and half of its rate for changes, and aborts with the reason if that is too little.

## Slow disks

`TestMoveCompletesUnderOverwrites` once stayed in `catching_up` for 90 s on two cores beside a 5 GB benchmark. Two cores alone did not
reproduce that, even with six busy loops on them. Adding 100 ms to every sync did: change batches took 350 to 720 ms, the mover
froze only after one of at most 250 ms, and so it never froze. The same experiment found three more faults, all in the write gap:

1. **The limits were fixed.** The batch limit now rises by an eighth with each complete batch, to 750 ms, and a backlog no longer resets it. The freeze
   may last three times the latest batch, from 500 ms to 1 s. Past that, `limited_by` says so and the partition is never frozen.
2. **Outside ext4, each 256 KiB of a flush was a full sync.** Pebble uses `sync_file_range` only there. Nodes now use it on every Linux file system.
3. **The first writes at the destination waited for the Prepare's flush.** The commit never waited for it, so the flush now runs beside the writes.
4. **The refused writes reach the destination in one burst.** Its log may be new, with small segments, and each cost two syncs in series. A burst
   now gets one large segment, and segments are synced concurrently.

The table has the test's write gap in seconds; "no" is no end within 60 s. The first four variants alternated at a load average of 36 to 196, and the last ran later, at 25.
A draft of it gave 1.1, 1.5 and 1.7 s on ext4 at a load above 110.

| Variant | Sync of 30 ms, tmpfs | 30 ms, ext4 | 100 ms | 150 ms |
| --- | --- | --- | --- | --- |
| Before | 4.8, 4.8, 5.1 | 0.5, 0.6, 0.7 | no, no, no | no, no, no |
| 1 and 2 | 0.5, 0.6, 0.8 | 0.4, 0.7, 2.4 | 2.3, 2.6, 3.2 | 4.1, 4.2, 4.5 |
| 1 and 3 | 0.5, 0.6, 0.7 | 0.5, 0.6, 0.7 | 2.8, 2.8, 2.9 | 3.9, 4.2, 4.7 |
| 1, 2 and 3 | 0.6, 0.6, 1.4 | 0.4, 0.4, 0.6 | 1.9, 2.8, 2.9 | 3.9, 4.0, 4.2 |
| **All** | 0.3, 0.3, 0.3 | 0.3, 0.4, 0.4 | 0.9, 1.0, 1.1 | 1.3, 1.3, 1.4 |

On two cores the gap is 0.3 to 0.5 s with six busy loops, and 1.2 to 1.4 s with syncs of 100 ms (three runs each).

Reading the code found another way never to freeze: a destination follower that applies change batches and always stays behind. Once it has every chunk,
the cutover now waits 10 s for it (`simulation.TestCutoverCompletesAheadOfAFollowerThatStaysBehind`).

## The write gap on fast disks

These ran alternately, with data in memory, at a load average of 17 to 50. Each cell has the median and the range in milliseconds.

| Variant | `reference`, `blobs`, default traffic (18 moves) | `native`, 30 MB/s of overwrites, a fixed 150 MB/s (6 moves) |
| --- | --- | --- |
| **The present code** | 42 (34 to 107) | 110 (39 to 279) |
| Without 3 | 47 (31 to 73) | |
| The batches just before the freeze are unpaced | | 92 (65 to 191) |
| The same, without 3 | | 121 (77 to 218) |

Change 3 matters only when the last batches are staged files. It then cuts the time from the activation to the first write from 42-159 ms to 10-77 ms.
Unpaced batches were not kept: their gain is within the noise, and they would not yield to the foreground. On `reference` with the overwrites and a fixed rate, gaps of these variants
were 157 ms to 1.4 s, and 4.7 to 7.6 s at a load of 78 to 111, although those cutovers took about 60 ms. That was not investigated.

## Small records at a high write rate

Off a `graph` partition with 5,000 to 30,000 writes a second, the catch-up took 5 to 18 s after a copy of 5 to 9. Each changed key costs the receiver a block, and a quarter of that time is the page faults of its growing cache.
The changes therefore apply barely faster than they are written, and the 2 s between batches left a backlog that shrank slowly.

- During the copy, a batch now counts as full at 8,192 keys, but not before 250 ms.
- Its workers are as many as occupy three quarters of the cores, given their measured wait for the disk.

`bench --shape graph --size 2GB --source-load 1.2 --capacity 85000` on a quiet machine of 32 cores. The runs alternated, so each build moved in one direction, and the source served the later build fewer writes. That overstates the gain.

| | Seconds from the last chunk to the end | MB/s | Thousands of writes a second | Destination ratio |
| --- | --- | --- | --- | --- |
| Before | 18.1, 5.5 | 73, 186 | 17 to 30 | 1.72, 1.41 |
| Only the workers | 5.8 | 164 | 7 to 26 | 1.56 |
| Both | 3.3, 1.9, 2.1 | 163, 191, 223 | 2 to 17 | 1.34, 1.27, 1.39 |
| Both, with each node confined to four cores | 2.0 | 233 | 5 to 8 | 1.02 |

The first three runs and the one at 223 MB/s scored 0, for the source's successful requests. Their baselines had [starved reads](low-priority-writes.md#the-design). On a busier machine with 3,000 to 6,000 writes a second,
the last chunk was followed by 1.9 and 2.3 s before, and by 2.0 and 1.2 s with both changes.
