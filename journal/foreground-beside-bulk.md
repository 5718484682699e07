# What lowers the clients' latency at a given rate

**The questions.** On [separate machines](time-noisy-machines.md), plain streams reach a p99 ratio of 2 at 50 to 80 MB/s for each shared move. Does sparing the leaders raise that rate? Does any setting of the transport?
Settings changed by the wall clock every 3 to 6 s on the same machines, so that drift cancels. Three sets of machines ran each trial, and each figure is the geometric mean of their six groups.
A pooled p99 is set by a few stalls of the hosts, so the tables also have the median latency, and the p99 of the median phase. All are ratios of reads, against phases without bulk work.

## Followers copy ahead, and the leadership rotates: rejected

Every replica needs every byte. With followers at R and the leader at r, rotation delivers at most (2R + r) / 3. While one majority must hold each earlier file, it delivers at most (R + r) / 2.
Plain streams give an upper bound on the gain, because they pay nothing for handovers, cold caches or repairs. They ran both ways, under 11,500 requests/s for each group. Each cell has two trials, 25 minutes apart.

| MB/s into the leader; each follower | The leader sends | Bounds on the delivered rate | p50 | p99 of the median phase | Pooled p99 |
| --- | --- | --- | --- | --- | --- |
| 160; 160 | A third | 160 | 1.79, 2.24 | 1.55, 2.29 | 1.50, 2.29 |
| 160; 160 | Nothing | 160 | 1.67, 1.89 | 1.41, 1.91 | 1.65, 2.22 |
| 120; 120 | Nothing | 120 | -, 1.65 | -, 1.68 | -, 2.22 |
| 0; 240 | Nothing | 160, 120 | 1.62, 1.68 | 1.46, 1.84 | 1.44, 1.98 |
| 80; 240 | Nothing | 187, 160 | 2.03, 2.07 | 1.68, 2.09 | 1.69, 1.99 |
| 0; 160 | Nothing | 107, 80 | 1.20, - | 1.02, - | 1.17, - |

**At the rate that rotation could deliver, it is no better than equal streams.** Followers at 240 cost about what three replicas at 120 do, which is the same rate under the present rule for majorities.
Without that rule, the bound is 0 to 11% below equal streams of 160, before any cost of the handovers. Every request waits for a follower too, so a follower's load is not free. It was not built.
One way, on one set, the destination's median phase had 1.5 for 0; 240, against 1.6 for equal streams of 100 and 2.2 for 180.

## Settings of the transport: none kept

Commit 026af53f copied four shared moves again and again, with a fixed limit in place of the guard. Sends and reads had twice that limit. These runs skipped the final checks. MB/s is what the median replica received, for two moves.

| First trial, in a fixed order | MB/s | p50 | p99 of the median second |
| --- | --- | --- | --- |
| A limit of 100; the devices' true rates, and no rule for late blocks | 90 | 1.59 | 1.58 |
| The same with 160 | 135 | 1.90 | 1.84 |
| With the measured device limits and that rule | 130 | 1.91 | 1.76 |
| True rates, and blocks of 256 KiB | 135 | 2.02 | 1.91 |
| Those blocks, and the leader does not forward | 126 | 1.81 | 1.80 |
| Those blocks, and CUBIC in place of BBR on every socket | 136 | 1.86 | 1.76 |
| Those blocks, four times the credit, three times the window's slack, and writes at twice the limit | 141 | 2.06 | 2.15 |

The curve is concave: the first 90 MB/s cost twice as much as the next 45. A deep reduction therefore buys little.

| Limit of 160, true rates | MB/s | p50 | p99 of the median second |
| --- | --- | --- | --- |
| Forwarding, as released | 146, 140 | 1.93, 2.00 | 2.16, 2.06 |
| CUBIC | 149, 142 | 1.94, 1.94 | 2.02, 2.04 |
| The source's followers send every copy | 148, 143 | 1.79, 1.82 | 1.87, 1.93 |
| Both | 147, 142 | 1.74, 1.90 | 1.75, 1.99 |
| Only followers forward | -, 137 | -, 1.82 | -, 1.99 |

The first figure of each cell is from a fixed order, and the second from a random one. In the fixed order, forwarding seemed to cause stalls of 0.2 to 1.7 s, and BBR some more. That was wrong:
those phases followed the one without bulk work, and most stalls came 2 to 3 s after an abrupt start at the full rate. In the random order the pooled p99 did not differ.

Sending every copy from the source lowers the latency by 6 to 13%, because no file then shares a tunnel with Raft messages. It was not kept. It limits one move to two thirds of the link and shared ones to a third,
and triples what a hot source sends, so it would need a rule that selects it. Socket priorities were not tried: the queue is inside the tunnel's process, behind the kernel's.

## Change batches during the copy

**The question.** Do they cause the part of the latency that does not depend on the rate? The method is the same, in a random order, with the receivers' check already in memory. The hosts were noisier.

| Limit, MB/s | Change batches | MB/s | p50 | p99 of the median second |
| --- | --- | --- | --- | --- |
| 40 | Every 2 to 2.5 s | 41 | 1.32 | 1.56 |
| 40 | None | 39 | 1.29 | 1.32 |
| 140 | Every 2 to 2.5 s | 131 | 2.23 | 2.35 |
| 140 | None | 130 | 2.21 | 2.19 |
| 140 | Four times as often | 126 | 2.25 | 2.87 |

They add about 0.2 to the ratio at any rate, and their cost follows their number. Each one's digest reads cold blocks on every destination replica, the leader included. An interval of 8 s in a long copy might therefore gain 0.1.
That is below what these trials resolve, and its larger batches could raise the pooled p99, so it was not changed.
