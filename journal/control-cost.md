# The control group's work follows changes

## Problem

The target is 1,000 groups and 100,000 ranges, with the control leader under one core, and a status, a lookup and a move's start under 200 ms.
`BenchmarkLargeCluster` could not show the cost: its 333 fake groups sent no inventory, and shared the process whose CPU it measured.

It now runs 1,000 groups in a second process. They send real inventories, 32 hot partitions and advancing indexes, and one elects a leader each second. 100 moves
run, and are so small that each is polled ten times per second. The records are in memory, so the figures omit the control group's own log, and the calls omit gRPC.

## Results

Both processes shared four cores of a busy machine. Each column is one run with a CPU profile; times are the mean and the longest of ten calls, in ms.

| | Before | Registry digests | And the index |
| --- | --- | --- | --- |
| Cores, polling only | 1.62 | 0.75 | 0.70 |
| Status | 513, 693 | 58, 116 | 40, 166 |
| Lookup | 0.5, 4.7 | Not run | 0.02, 0.02 |
| Start of a move | 104, 276 | 3.3, 4.2 | 3.2, 5.0 |
| A page of 100 partitions | 399, 1,059 | Not run | 6.3, 9.8 |
| All partitions | 1,563, 2,153 | Not run | 284, 371 |
| A new leader's first move | 4,597, 7,125 | 508, 777 | 628, 1,066 |
| With 9,000 queued moves: status; start of a move | Not run | Not run | 58, 99; 16, 21 |

The first column includes waiting for the groups' process, which copied its registry for each poll. What remains is mostly gRPC, for about 2,000 calls per second.

The first and the final code then ran alternately, without a profile. Times are means, with the longest call of all runs in parentheses.

| Three runs | Cores, polling only | Status, ms | Lookup, ms | Start of a move, ms |
| --- | --- | --- | --- | --- |
| Before | 1.69, 1.66, 1.62 | 937, 842, 489 (1,419) | 1.1, 2.3, 1.1 (23) | 57, 156, 31 (354) |
| After | 0.72, 0.70, 0.76 | 28, 32, 33 (60) | 0.03, 0.02, 0.03 (0.04) | 2.7, 3.2, 2.8 (6.3) |

## Choices

| Cost | Options | Chosen because |
| --- | --- | --- |
| Each poll listed every group | A version number; **a digest of the IDs** | A registry is a union that keeps removed groups, and a restored control group would reuse a number. The leader caches each distinct list once, and predicts the digest after an update, so growth causes no fetch. |
| A new group sent each log the whole registry | **Only the missing groups** | The command already merges, so this needs no cluster version. |
| Each node that waited for its admission sent its registry twice per second, which the leader kept, and searched every report | **The answer acknowledges the digest; reports are kept by group** | A power loss makes all 3,000 nodes wait. Not measured. |
| The status and each page read all entries | A tree; **a sorted slice, and maps by group** | An insertion moves 1.6 MB at most. A load inserts in order. |
| One leader handover per 5 s | A fixed number; **one for each host** | A small cluster behaves as before. In a test, 1,000 groups on 750 hosts need two rounds instead of 500. |
| A kept copy cost a poll per second during its read-back | **A tenth of the time since its release was due** | A prompt release is still seen within a second. Not measured. |

## Left as it is

- The queue is scanned in each transaction of a move. With 9,000 moves a start takes 16 ms.
- The progress of every group that has written is stored once per second, in one write. That is the evidence against old disks. Its cost in a real log was not measured.
- A leader that has had no poll for 3 s announces itself with its whole registry, about 75 KB at 1,000 groups. That ends with the first poll.
