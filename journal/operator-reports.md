# What operators are told when something is down

A review of the first release found that its reports were least useful during an outage. Each fault below now has a test on real
processes, except where a unit test is named.

## A group without a leader

Only a leader described its group, so the survivor of a lost quorum was `unknown`, and the page hid the group's nodes.

| Option | Result |
| --- | --- |
| Poll every node all the time | Not built. It triples the polls of a healthy cluster, which [scale.md](scale.md) had to bound. |
| Let the command line ask the nodes | Not built for data groups. The page and the metrics would need the same code again. |
| The control leader asks each node, only of a group without a leader and only for a caller | Chosen. Concurrent callers share one probe of at most 0.5 s. |

The command line does ask its endpoints when the control group itself has no leader, since nothing else can. It shows no more than who
is up: a control follower's records are readable only through a leader.

`ListPartitions` still fails by default. An existing program would take an unavailable partition's zeros for its size, so the partial
list needs `allow_unavailable`. The page asks for 50 names one by one, because describing a group's thousands of partitions every 2 s
costs a linearizable read each.

## A group whose nodes are all down

It has no series, so `max(is_leader) == 0` matched nothing. `absent()` needs a rule per group, and `up` has no group label. Remembering
every group for a day would alert on each removed one. The control leader therefore exports a series per registered group. Only while
there is no such series does the rule fall back to the last day's, which also covers the control group and a whole cluster. Without
that fallback, a data group's alert would resolve when the control group failed too. A group's own report wins, so one that is merely
cut off from the control group raises nothing. The test runs Prometheus against a cluster and kills its groups one by one.

## Readiness

`/readyz` counted incoming partitions. Each replica often waits for a file that a majority has, so 14 to 30% of the probes failed
during a move at 8 MB/s. A grace period would hide a real repair for as long. Readiness now concerns only owned partitions: 789 of 789
probes passed at the same rate (one run, three destination nodes, 20 s). `current` keeps its strict meaning for promotion and warming.

## Leaders on one host

A new group elects its first node, and a rolling restart hands each leadership to the first candidate, so one host collects them.
A command would leave the default wrong. A rule inside each group cannot see the other groups. The control leader therefore offers one
handover every 5 s, between hosts whose counts differ by 2. The group may refuse, which keeps [its own rule](leadership.md) in charge: it
keeps a requested leader, and never hands over to a slower node. The cooldown of 10 minutes bounds flapping if a host is slow only
as a leader. I did not measure the effect on latency. It evens out counts, not load.

## Drained groups

The command was stateless, so a second drain chose the emptiest group: the one just drained. Skipping empty groups would also skip new
ones. The mark is now in the group's record. Explicit moves ignore it, so that a drain can be reversed.

## `cluster init` after a replacement

It compared `peers` with the original placement. It now checks only what never changes, a node's group and address, and takes each
group's members from its newest node's file. `node replace` may still put a majority on one host, and `status` reports that: with
one of three hosts dead, it is the only way back to three replicas.

## A member that `status` listed and commands refused

`TestLeaderAndDeadNodeAreReplacedDuringMove` failed once in CI, on `c1bfb70`: `leader transfer` said that group 0 had no node 10002, which `status`
had just listed. A poll read the control group's members before its call, so its answer could be newer than the record that commands check.
It now reads them after the call too. A unit test adds a node during a poll.

## Name lookups

A resolver passes over a dead name server after 5 s, and dials ended after 3 s. A longer dial timeout would delay every reconnection
after a network fault, by the kernel's SYN backoff. gRPC's `dns` resolver looks a name up again at most every 30 s, and does not cover
bulk connections. The lookup now outlives its dial, and the next dial uses the answer. The unit test has a fake resolver; no real name
server was stopped. The command line's own limit rose from 3 to 7 s, so a wrong endpoint takes longer to report.

## The page

Replacing `<main>` dropped the selection and the focus, and the workaround, no refresh while text is selected, showed stale figures
silently. The script now changes only the nodes that differ, in about 40 lines; a library would have been the page's only vendored code.

## Figures that left the manual

client.md gave these for the first release, on one 32-core AMD EPYC virtual machine. With 200-byte records, one group served 100,000
reads/s and 20,000 writes/s on 5 of the leader's cores: read p50 1.8 to 1.9 ms, read p99 7.5 to 7.9 ms, write p99 6.6 to 7.6 ms (three
runs, the generator at `GOMAXPROCS=8`). Records of 1 KiB imported at about 180 MB/s in key order and 70 MB/s in random order, and exported at 210 MB/s.
