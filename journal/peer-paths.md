# Peer calls around one failed link

## The problem

Dead nodes were handled. A node that is healthy but unreachable over one link was not, and three directed tests on commit 4000748
showed it:

| Failed link | Result | With this design, in two runs on a shared machine |
| --- | --- | --- |
| The source leader's connection to its own address, stalled during a freeze | Writes were refused for 15 s, until the keepalive closed it. | 176 and 194 ms |
| The destination leader's links to the source group, cut during the commit | Writes were refused for 6 s, until the mover had replaced that leader. | 339 and 364 ms |
| Control leader to source leader | A cancelled move committed 49 s later. | It aborted within a second. |

## A node's calls to itself

| Option | Verdict |
| --- | --- |
| Call the handlers directly | Not built. Each caller needs a second path, requests and responses would be shared instead of copied, and the interceptors would be skipped. |
| Dial loopback | Not built. A node may listen on one external address only. |
| An in-memory listener on the same gRPC server | Chosen. Only the dial function differs. It also serves the router's client. |

The first process test of this passed without the fix, because the fault injector exempted a node's connection to itself. Running
each new test against a build without its fix found that; the exemption is gone.

## Calls to another group's leader

A follower forwards a call instead of redirecting it. The question was when.

| Option | Verdict |
| --- | --- |
| Always | Rejected. The caller would never learn the leader, and every call would keep the extra hop. |
| When the direct attempt is 150 ms old | Rejected. A proposal on a slow disk is that old too, and would enter the log three times. |
| When a health check on the same connection also gets no answer in 150 ms, or the connection fails | Chosen. The check waits for no disk, so it separates a slow call from a dead link. |

The call lists the nodes that its caller cannot reach, and a follower forwards only to a listed leader. A plain "forward" flag
would have kept the detour after an election had made it needless. A node stays listed for 5 s, so the first call takes about 0.3 s,
and one in every 5 s after it.

Forwarding brings one new risk: with a paused leader, both followers' forwarded calls hang, and nobody is left to name the next
leader. So a follower ends a forwarded call when its leader changes. `TestForwardedCallLeavesAPausedLeader` covers that.

The mover is a pure state machine with its own failure detector, whose timeout is 1 s. That is too long for the interval between
commit and activation, in which nobody serves the partition. So it does not detect anything there: a decision that is unconfirmed
after 100 ms also goes through the followers. A needless copy costs one log entry without effect. The request that replaces an
unreachable destination leader had forwarding code of its own, which this mechanism replaces.

Before the commit, a move still needs the link between the two leaders, and replaces the destination's leader after 5 s without it.
No write waits for that. Forwarding `Ingest` would not be enough, because the cutover also needs that leader's reports.
