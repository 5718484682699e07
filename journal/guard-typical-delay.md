# A guard that holds the typical delay

This replaces [the guard of small steps](pacing.md#a-guard-of-small-steps). [The architecture](../docs/architecture.md#pacing) describes the result.

## The problem

On a host with 7% steal time, a trace of each 0.1 s showed the limit fall from 126 to 30 MB/s in 12 s, while the latency at 30 was that at 88. With the latency back at its baseline, the limit then needed 4 s more to reach 50.
On separate machines, shared moves ran at 22 to 27 MB/s where plain streams allowed 80, and one move stayed under 30 MB/s for 100 s. Four rules caused that:

- Every slow window lowered the limit and restarted its recovery, and the slow requests were a debt that held it for up to 5 s.
- Slow windows counted as noise only if the baseline had one too. But steady noise raises the baseline's p99 itself, so no window is slow by that measure.
- The guard of rare stalls had the same test. It took a host's stalls for the move's, halved the limit down to 17 MB/s, and needed 12 s to double it.
- The leader saw a p99 ratio of 2.5 to 3 where its clients had 1.6 to 1.9. Their own round trip was 3 ms at the median and 8 ms at the p99, and the guard counted the kernel's lowest, 1.1 ms.

## Method: recorded moves, replayed

Earlier guards passed their models and failed on real hosts, so this one was chosen on recordings. A temporary build switched the rate among 0, 35, 60, 80 and 100% of the device's every 0.1 s, in a random order, with no guard.
It recorded the leader's and the clients' latencies of each window. A replay gives a guard, for the rate that it chooses, a recorded window of a neighboring rate from about that time, and scores it by the clients' latencies in the same windows.
[The diff](guard-replay.diff) has the recording and the replay.

The replay knows one group at a time and no rate between 0 and 35%, and it repeats windows. It ranks guards, and predicts no real rate: it gave the old guard 68 to 172 MB/s for each node where real runs had about 50.

In every recording, the typical window's p99 rose about twice as much as its median, and 1.4 times as much as its p90. The clients' p99 rose by 1.3 to 1.8 times that delay on quiet hosts. On separate machines most harm came with the first 50 MB/s, so deep cuts buy little.

## Options

Each cell is the mean MB/s for each node over 20 replays, and the median paired ratio. "Separate" are three of six recorded groups on separate machines, with 4 ms added for the clients' round trip. "Stalls" is a leader that `--stalls` stops, and "quiet" the destination of a `reference` move.

| Guard | Separate | | | Stalls | Quiet |
| --- | --- | --- | --- | --- | --- |
| Small steps | 120 (1.23) | 99 (1.37) | 82 (1.16) | 119 (1.01) | 204 (1.59) |
| Small steps, and the limit rises while the typical delay is low | 148 (1.33) | 110 (1.47) | 88 (1.09) | 140 (0.98) | 206 (1.60) |
| The median of five windows follows a target | 151 (1.33) | 111 (1.45) | 73 (1.18) | 83 (1.02) | 215 (1.59) |
| Small steps, with a wider test for noise | 165 (1.43) | 112 (1.58) | 93 (1.11) | 140 (1.01) | 205 (1.60) |
| That, and no guard of stalls on a noisy host | 170 (1.41) | 150 (1.83) | 128 (1.14) | 165 (1.01) | 207 (1.60) |
| **The third fastest of eight windows follows a target, with both changes** | 173 (1.42) | 147 (1.81) | 125 (1.03) | 163 (1.02) | 212 (1.59) |

I first blamed the small steps alone, and three variants of them gained little. **The guard of stalls was the larger cause.** The last two rows are equal on noisy hosts. The last was kept because it has one principle instead of a debt, a noise rule and steps.
A recording that played no part in the choice, of one move of 16 GB, gave 136 MB/s (1.25) against the old guard's 92 (1.19).

With busy loops on the nodes' own cores, which begin with the move, the new guard is faster and worse: 173 MB/s at a paired ratio of 2.09, against 112 at 1.60. That noise multiplies the harm of bulk work, and is no steady background.

| Also tried | Result |
| --- | --- |
| Add the Go scheduler's delay to each request | Not built. The part of a client's latency that the leader misses rose from 0.4 to 1.05 ms in shared moves, while the scheduler's p99 rose from 0.2 to 0.4 ms |
| No drift of the baseline with the latest three pauses | 2 to 17% slower on separate machines |
| A target that rises four times as fast, up to 85% | At most 6% faster, and 31 of 40 modeled short moves exceeded 2x |
| A target that settles at 0.6% above 1.55 times the p99 | 4% slower on `reference`; shared moves went from 2.10 only to 2.04 |
| A start at 48 MiB/s, and steps of up to five times | One real run each: 2% were copied after 0.81 to 0.97 s, against 0.85 to 0.96 |
| A start at 128 MiB/s, and at 256 for the devices | 0.25 s sooner on `fast`, at ratios of 1.9 instead of 1.6 (two runs each) |

## The clients' round trip

| Option | Outcome |
| --- | --- |
| The kernel's lowest round trip | 1.1 to 1.5 ms, of a true 3 to 8. It remains for plain gRPC clients |
| The kernel's smoothed round trip | 3 to 5 ms, and a tenth more rate in the replay. Rejected: it includes delayed acknowledgements, so a client with few requests would lose its protection |
| A higher target where the baseline has much jitter | At most 2% more rate. Removed |
| **The multiplexed stream echoes the node's clock** | Kept. The client adds the time for which it held the value, so the node gets each message's true round trip. With the clients' own latencies as its input, the replay gave 140 to 196 MB/s instead of 103 to 178 |

A client could report anything, and far clients could hide the harm to a near one. So a round trip counts only up to ten times the kernel's lowest of the nearest busy client, and up to 15 ms.

## A new leader

A new leader has no baseline until its first pause, and doubled the limit in each window until then: 55 MB/s became 852 on a starved machine. It now keeps its predecessor's limit.

## A stricter target

The first constants were a start at 50%, at least 45% on any noisy host, and 0.5% of the requests above 1.7 times the p99. Three traced shared runs with them had ratios of 1.84, 1.98 and 2.02. Then four checked ones, with 1 to 4% steal time, had 2.04 to 2.21, and `fast` had
2.11 and 2.62. The replay had warned of that: its two recordings with such noise were the ones over 2. I had given them too little weight beside the separate machines.

| Constants | Replay of shared moves | Of `fast`, the source | Of busy loops | Model tests |
| --- | --- | --- | --- | --- |
| The first | 188 (2.10) | 688 (2.21) | 173 (2.09) | Pass |
| Start at 45%; 0.6% above 1.55; at least 25%, or 45% where the p99 exceeds twice the median | 172 (1.99) | 553 (2.04) | 153 (1.77) | Short stalls of a host cost up to 27% of the rate; the limit is a tenth |
| Start at 47%; at least 30%, or 45% there and after a window of twice the usual p99 | 178 (2.09) | 588 (2.08) | 165 (1.91) | They cost 12% |
| **Start at 45%; at least 30%, or 42% there and after a window of 1.7 times the usual p99** | Not replayed | | | Pass |

The last row is the strictest that passes those tests. **Its gain is not shown:** the [seven real runs](../docs/performance.md#a-move-on-one-machine) with it had a noisy host, and two of them exceeded 2x.
A guard cannot take back a burst, and each burst of 20 to 35 ms uses a fifth of a short move's 1%.
