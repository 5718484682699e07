# Audit: partition names and cached range tables in the client and in forwarding nodes

Several wrong answers had one cause: code took a name for a whole partition, or a cached table for the truth. I read every use of both in `client/` and in the KV service of `internal/server/node`.
A forwarding node uses the Go client, so it shares each finding.

## The rule

A table only selects where a request goes first. A split makes it too short, and a merge or a new creation too long. Another call can change it between any two steps.
Only an owner's answer shows which keys a request has covered. A lookup with another creation ID ends the table and its ranges' routes, which saves refusals; no answer depends on that.

## Findings

| Use | Finding | Test in `client` |
| --- | --- | --- |
| Dividing a `MultiGet` | [Joined two reads of one range](bug-multi-get-at-outdated-boundary.md), and [reads of different instants](bug-multi-get-across-ranges.md) | See those entries |
| `AdvanceFence`, which has no key | [Reached the wrong range](bug-given-up-batch-applied-late.md) | See that entry |
| `OpenSnapshot`, which has no key | Took a lower range's answer for a merge, started again, and failed after eight. It now uses `runAtRange`. | `TestSnapshotOfEachRangeOpensAfterTheRemovalOfTheTable` |
| `BatchByRange` and `MultiGet` after a refusal for the bounds | [Returned that refusal as final](bug-valid-multi-get-refused-after-merges.md) if the new boundary had been removed again | See that entry |
| `GetWritePosition`, which has no key | A model-run tester found this too. If its answer revealed a split, the write went to the upper range with position 0. A lost attempt then had an unknown outcome. | `TestFirstAttemptHasThePositionOfARangeThatThePositionReadReveals` |
| The position in a relayed write's response | Was stored for the addressed range, although the relay had chosen another | None |
| A range without a route while the control group is down (found by a model-run tester) | Only the endpoints were asked. The nodes of every known group are asked now. | `TestListedRangeIsFoundWithoutTheDirectory` |
| An empty last page of `OpenRangeSnapshot` (likewise) | Continued in the next range, which the snapshot lacks, and was refused | `TestRangeSnapshotReturnsAnEmptyLastPage` |
| `Snapshot.ScanAll` with a nil request (likewise) | Panicked at its second page, which any split partition has | `TestSnapshotScansAllWithoutARequest` |
| The probes of a stalled attempt | [Named a range that no longer exists](bug-stalled-call-to-merged-range.md) | See that entry |
| Write IDs in the node | [Applied in two ranges](bug-write-id-in-two-ranges.md) | See that entry |
| `AdvanceFence` in the node | [Applied before its refusal](bug-indefinite-refusals.md) | See that entry |

Right as they were: `Get`, `Scan` and every write carry their keys, which the owner checks against its bounds. A page's `next_key` comes from the owner. A snapshot keeps the names and bounds that its
owners returned. Only a lookup of the lowest range denies a partition. Throttles, follower hints and a node's response sizes are keyed by name, and affect only speed.

Still open: without the control group, a client cannot find a range in a group that it has never seen and that no known group names.
