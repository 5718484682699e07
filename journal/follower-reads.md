# Followers serve reads

## The problem

A group's leader served every read, while its followers had the same records and mostly idle cores. In a saturated `graph` mix the leader used 105 µs for each request, and a follower 32.

## Decisions

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| How is a read linearizable? | The follower asks the leader for a read index, and checks the ownership before and after the read. | A lease halved the cost of a lone `Get` in a prototype, but a handover or a deposition elects a leader before it expires. |
| How does the leader confirm that index? | With three voters, not at all: it and the follower are a quorum, and raft discards a response from an earlier term. | raft's own way adds a round of heartbeats: twice the latency, and four more messages at the busy leader. Larger groups still use it. |
| When? | Once the partition has filled its fair-share window for 0.4 s, or the node has had two windows in progress. | Always: at low rates the cost is messages, which three replicas would each pay. By CPU use: batching makes that a poor measure. |
| How many? | A percentage that rises in 0.5 s and falls in 15 s. | A flag would end with the relief that it causes, and bring the backlog back. |
| Which replica? | The leader keeps a random sample. The followers divide the rest by a hash of the key. A replica with three times the fewest reads in progress is passed over. | A hash over all three hides two thirds of the hot keys from the leader's warming and key sampling. |
| A silent follower? | After one stall timeout the read goes to the leader, and the follower gets none for 1 s. | The probes of a stalled attempt take a successful read as proof of leadership. |

Three things had seen only the leader:

- Empty appends are deferred for up to a tick, so a follower would have waited that long for the commit index. It is now sent before the read index.
- A neighbor's calls need a follower's answer, so saturated followers would delay them. The status exchange gives the followers the leader's windows.
- That exchange also adds the followers' reads to the leader's loads. `used_cores` stays the leader's, and the pacing guard sees only the leader's reads.

## Checks

`fault-test` sends half of its reads to followers. With a follower that skipped its read index, it reported an outdated row within seconds.
