# Read-back, scrub and the restore of damaged ranges

## The problem

A directed test flipped one bit in each destination replica of a held move, each in another record. In 7 of 7 runs the
move completed with equal digests, the source deleted its intact copy, and the partition was then unavailable for good.
There were three causes.

1. The cutover compares maintained digests. Nothing read the destination's files after staging had written them.
2. Any checksum error marked the whole store as damaged. Such a store exported nothing, and its repair needed a peer
   without any damage. Three replicas that together held every block twice could not repair each other.
3. Nothing read cold data, so damage could accumulate in all three replicas before the first was found.

## When to read back

Reading before the cutover would add a second pass to every move: 2.3 hours for 2 TB at 240 MB/s. The read-back
therefore follows the acknowledgement, and only the deletion of the source's copy waits for it. The price is that damage
can be found after the destination has acknowledged writes that the source lacks. Most of the design below deals with
that.

## How to read

| Option | Result |
| --- | --- |
| Scan the records, as `partition verify` does | Uses cached blocks and the page cache, so it does not test the disk. It also skips filters and the change index. |
| Pebble's `ValidateBlockChecksums` | One read per 16 KiB block, and it decompresses each. Rejected from its source. |
| The XXH3 checksum of the staged file | Exists only for ingested tables, and only until their first compaction. |
| **List the blocks with `Layout`, read 256 KiB at a time with `O_DIRECT`, and check each block's CRC** | Chosen. One mechanism for every table. |

`BenchmarkScrub`, on 256 MiB of random values and a busy 32-core virtual machine, three runs each:

| | MB/s | CPU s/GB |
| --- | --- | --- |
| Checksums, from the disk | 726-789 | 0.53-0.60 |
| Record scan, from the page cache | 2,064-2,405 | 0.43-0.52 |

I had guessed 0.1 CPU s/GB. A profile put the scrub's own goroutine at 0.44 s/GB: 0.25 in `pread`, 0.10 in the CRC, and
most of the rest in the copy out of the read window. So the kernel's direct read dominates, and the scrub is no cheaper
than a cached scan of incompressible data. At 240 MB/s it needs 0.14 of a core. I left the copy in, because it lets one
reader serve Pebble's metadata reads too.

`TestScrubChecksEveryByteOfFlushedTable` flips a bit at every offset of a table; each is detected.

### The position of a pass

A cursor over file numbers was the first idea. It can chase compactions for ever, since each writes new files. The
cursor is a key instead: tables are read in the order of their last keys, and those that start above the pass's first
end key are skipped. A file that a compaction writes behind the cursor is left to the next pass, like any file written
after a pass.

The cursor is in `scrub.json`, not in the store's state: it differs between replicas, and losing it only repeats
reading.

## How to replace a range

| Option | Result |
| --- | --- |
| Remove the range from the coverage, and run the ordinary repair | Simple, and wrong as a default. A table's range includes intact blocks, which may be the last copies of blocks that the peers have lost. A store under repair also exports nothing, so three damaged replicas would wait for each other. |
| Copy the damaged block or file from a peer | Replicas compact independently, so their files differ, and the source has none of them. |
| Excise only the damaged block's keys | The damaged file stays as a virtual table, and Pebble reads next to the excised span to compute its bounds. |
| **Fetch the table's range first, then replace it atomically** | Chosen. Nothing is removed before its replacement is on the disk. |

A chunk is at its exporter's index J, and the store at index I.

- **J <= I.** The change index lists the keys written in (J, I]. Their current values are in newer tables, and a point
  read stops there, so it does not touch the damaged block. The chunk with those values is the range at I. The state and
  the digest do not change, and the store never stops serving. The source's kept copy is the same case, with J the index
  of the activation. That is what recovers a block that is damaged in all three replicas without losing later writes,
  and why the change index keeps its 4 GiB limit until the read-back.
- **J > I.** Normally the store just applies its log until I >= J. But a write reads the previous record to update the
  digest, so a damaged block can stop it. The chunks then go in under a repair checkpoint, and the store replays its own
  log through J, skipping the writes that the chunks contain. The lost records' hashes cannot be subtracted, so it
  adopts its exporter's summary at J instead of comparing it. A rescan would keep that check, but would keep a 2 TB
  replica out of service for hours. To limit what adoption can hide, a copy with a disputed digest neither restores nor
  exports for a restore.

The replay was my third design for J > I, tested with three replicas that stop at different indexes:

| Design | Runs in which a replica copied the whole store |
| --- | --- |
| The ordinary repair sends the changes in (I, J] | 1 of about 12. A repair empties its replica's change index, and both peers had repaired past I. |
| The same, but a replica waits until no peer is behind it | 6 of 50. The only peer that still had the changes was itself stopped below J. |
| **Replay the replica's own log** | 0 of 40 |

Keeping the change index through a repair would be wrong. The true indexes of a batch's keys are unknown, and in the log
a failed compare-and-swap looks like a write. The ordinary repair remains the fallback after a crash during the replay,
or when the interval holds a command of a move.

An export now ends before its first damaged block instead of failing. Without that, three replicas with different
damaged blocks in the same table could each export none of it.

A table of an upper level can span gigabytes. Above 1 GiB the range was first removed and left to the repair, which
[lost data](bugs/damage.md#wide-restore-deletes-first). It is now replaced in pieces.

## What Pebble required

- An excise removes keys from open snapshots, and installs its version before it publishes the sequence number of the
  ingested tables. From the source, a concurrent `Get` could see neither, and a change batch could export a live key as
  a deletion. Reads now start under a lock that the replacement holds, and an export's snapshot fails after one.
- A chunk that is exported again has the checksum of the original, whose staged file is a hard link to the damaged
  table. A restore copies and verifies its files.
- `WriterOptions.Checksum` is 0 until a writer applies its defaults. The first scrub reported every table as damaged.
- An ingest puts the first and last block of each table in the block cache. A test that expected a write to meet the
  damage passed or failed with the record's position, until it restarted the nodes.

## Rates

The read-back uses the node's read budget, as one job among the exports. A periodic pass is also limited to 8 MiB/s,
which covers 5 TB a week. Without that limit, pacing would let it raise p99 to the controller's target for hours, for
work that nothing waits for.

## The cost to p99

`bulkmover bench --profile reference --size 450MB --other-size 60MB --warmup 3s --baseline 6s --after 4s --quick`, with
nine nodes on one 32-core virtual machine that other work kept at a load average of 42-83. Three rounds, each in the
order of the rows. The control is the same commit without the scrub's goroutine and without the source's wait for it.
The ratios are the destination's p99 in the 4 s after the move, over its baseline.

| | Read ratio | Write ratio | Baseline read p99, ms | Clean-up, s |
| --- | --- | --- | --- | --- |
| No read-back | 0.93, 1.10, 1.48 | 1.18, 0.89, 1.49 | 10.1, 8.0, 13.1 | 3.0, 4.0, 4.3 |
| Read-back | 0.88, 1.20, 1.26 | 0.87, 0.34, 1.26 | 20.7, 16.3, 14.2 | 12.9, 99.9, 9.9 |
| Read-back, and a periodic scrub throughout (`--scrub-interval 1s`) | 0.57, 1.90, 1.44 | 0.42, 1.13, 0.75 | 12.8, 11.9, 8.5 | 14.9, 18.2, 14.7 |

No ratio exceeded 2, but these runs cannot resolve the cost. Two consecutive baselines of one run differed by a factor
of 0.6 to 3.2, and the second row's baselines are higher than the first's although no scrub runs during either. In the
run that took 99.9 s the baseline itself was unsteady, and pacing held the read-back to about 5 MB/s, so noise can delay
the deletion of the source's copy considerably.

Two earlier rounds, at a load average of 55-110 and before the benchmark waited for the clean-up, gave read ratios of
1.61 and 3.89 with the read-back, and 3.63 and 0.95 without. A usable figure needs separate machines.

## Many damaged tables

`TestCorruptTableIsNeverServedAndIsRepaired` damages about 100 tables of one replica. Each row adds to the previous one;
single runs.

| | The test's duration |
| --- | --- |
| Reads find the tables one at a time | 27 s |
| Any damage starts a pass at the read-back's rate, and the leader hands over | 14-20 s. With a load average of 300 it timed out: each table cost its own syncs. |
| The scrub reads on through consecutive damaged tables, and one restore replaces up to 256 MiB of them | 16 s, of which the restore took 1 s |
| The scrub computes the CRC itself | 5.7 s |

The third row disproved my guess that the syncs dominated on an idle machine. Pebble's `ValidateChecksum` tries every
single-bit flip after a mismatch, which took 0.12 s for each block.

## Not covered

- A store that cannot be opened is still replaced as a whole. That includes a damaged table that holds the state.
- Damage that a store meets during an ordinary repair also replaces the whole store.
- The scrub does not read the manifest or the Raft log. Both are read in full at each start.
