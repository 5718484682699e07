# Comparing the digests of all replicas

## Problem

A cutover compared the digests of a majority of the destination. The other replica was trusted to apply the same log
in the same way, and a rejected change batch is a silent no-op. One such divergence had occurred (omitted-writes.md).
Nothing compared replicas afterwards, except an operator's `partition verify`, which only reported.

With the check removed, `simulation.TestReplicaThatDiffersAtActivationNeverServes` gets a wrong read on its first seed,
under a second into the run.

## At activation

| Option | Result |
| --- | --- |
| The mover waits for every replica's digest | Not built. One dead node would stop every move. |
| The catalog stores the summary, and each read compares it | Not built. The comparison is valid only at one index, and a copy can be past it or under repair from a peer that is at it. |
| `Activate` carries the summary and is a store command | Chosen. |

Reads, writes and the source's clean-up already wait for the store's last index, so none needed a new check. A copy
that differs drops the command. That is the existing path to a repair, which accepts only a peer at or past the index,
and so one that has passed the check. An `Activate` of the first release has no summary and stays a catalog command,
so its log replays as before.

## In normal operation

| Option | Result |
| --- | --- |
| Compare current states in the status exchange | Not built. Under writes, two replicas are rarely at one index. |
| Sample at multiples of a log index | Not built. No one multiple suits both 10 and 100,000 writes a second, so there is no time bound. |
| The leader puts its digests in the log | Not built. It trusts the leader, and logs 39 kB for each round with 1,000 partitions. |
| An empty `SampleDigests` entry every 5 s; each replica pulls its peers' samples every 2 s | Chosen. |

The entry is no store command: it writes to no store, and an idle store stays flushed. A store with a backlog ends a
batch of writes at the sample's index. Each replica judges only itself, so a leader needs no special case: it is
lagging, and the existing rules redirect its requests and hand its leadership over.

`BenchmarkDigestComparison`, with 1,000 stores, on a machine with a load average of 65 on 32 cores, three runs:

| Cost | Measured |
| --- | --- |
| In the Raft loop, every 5 s | 0.38, 0.45, 0.49 ms |
| A sample and a comparison with two peers, encoding included, without the network | 3.4, 4.0, 3.6 ms |
| One response | 39 kB |

A hash of all samples would save that traffic. It was not built for 39 kB a second.

Decisions:

- **Two replicas that differ, with the third down, both stop serving.** Either can be the wrong one. Neither is
  deleted. They still export, because otherwise a third replica that needs a repair could never end the dispute. That
  replica then sides with the one that it copied, which can be the wrong one.
- **The verdict is made durable as an ordinary repair.** No new stored state was needed. The repair ends only at a
  peer's digest, and copies the whole store after a mismatch. A dispute is not durable; it is found again after a restart.
- **Incoming stores are not compared.** An ingest and its change batch are two atomic steps, so two correct replicas can
  differ at one applied index.
- **`partition verify` now starts a repair** of a copy whose records do not add up to its own digest. Comparing
  digests cannot find that.

The simulator compares digests in every run, and fails if it judges a copy wrong that no test has corrupted. 2,000
random seeds made 279,666 comparisons with no false verdict.

## Constants that decided replicated state

The limit on a checkpoint's snapshot bounds was two constants, with a comment that called them harmless. A replica with
other values keeps other bounds and rejects other batches. Renaming them as format constants would only have warned.
Each chunk now carries the limit. A chunk without one has the first release's values, which
`TestChunkDecidesTheLimitOnBounds` pins.

## Safety rules without a test

Each rule was deleted in turn, and the tests of its package were run.

| Deleted rule | Test that fails |
| --- | --- |
| After a read, the group still owns the partition | `replica.TestReadThatOverlapsAMoveIsRefused/moved_away` |
| ... at the same epoch | `replica.TestReadThatOverlapsAMoveIsRefused/moved_away_and_back` |
| An entry applies only in the term of its proposal | `replica.TestRefusedProposalIsNotAppliedInALaterTerm` |
| No repair began during a read | `storecopy.TestReadThatOverlapsARepairIsRefused` |

## The race detector in CI

The unit tests of the node's packages found no race, but `node` and `mover` have few tests of their own. The scenarios were
therefore run against nodes built with `-race`, which found none either. That run took 11 minutes, three tests at a time, on a
shared machine whose load average reached 200, and three subtests that move many chunks timed out. Two of them were repeated
at a load of about 35, and passed. CI runs seven scenarios that cover moves, repair, membership and divergence, in 44 s.
The unit tests took 6 minutes on the loaded machine, of which `partition` took 5.
