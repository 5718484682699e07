# Moves whose source group is lost

## The problem

With all three source nodes killed, a move showed its last rate and time left indefinitely, kept its slots at the
destination, and could not be cancelled, since only the source decides a move. A drained group that was lost while it
retained a copy could never be removed. Reading the tracker showed two worse cases after the documented rebuild of a
source: the destination deleted its copy even when that was complete and the only one, and a move that the destination had
already activated was recorded as aborted, with the directory pointing at the empty group.

The control group cannot tell a lost group from a disconnected one. Whatever it does must be right if the source returns.

## Options

| Option | Result |
| --- | --- |
| `move cancel --force` marks the record aborted | Rejected. A source that returns can still commit: two owners by the directory's account. |
| Send `DiscardIncoming` to the destination | It fences the source, but deletes the copy. A `ready` move's copy may be all that is left. |
| Activate a prepared destination by force | Rejected. The attempt may have failed, and the source may have accepted later writes. |
| `RevokeIncoming`: fence, and keep the store | Chosen. It is always safe, so it needs no flag. |

A commit needs a prepared destination, and a revoked move cannot be prepared. An activation proves a commit. That leaves
one case open: prepared, and not activated. Only the source knows its outcome, so the cancellation stays recorded and
says so. `prepared_attempt` is not cleared by a failed attempt, so this also covers a move that once tried to cut over.

I first wrote `move cancel --discard-copy` for a rebuilt source with a prepared destination. It needed a second abort
reason and a state in the tracker. `partition drop` already is the operator's statement that the data may go, and already
is a step of the rebuild, so the copy now stays until then and the flag was deleted.

Completing a move from the destination's report first left the digests empty, which the fault test treats as a violation.
The destination's catalog now keeps the summary that `Activate` carries.

The first outage errors had the code `Unavailable`. The client repeated the request for 10 s and then printed a follower's
redirect instead of the cause. They now have `FailedPrecondition`, without a `Refusal`: the request is recorded.

## The queue

A group is unavailable after 5 s of unanswered polls. Its moves take no slot. When it returns, the limits can be exceeded
until some moves end. Pausing the excess would need a kind of pause that the operator did not ask for, and pacing already
bounds the load.

## What remains

- A group that owns a partition is not removed, even by force. If it returned, clients with old routes would write to it
  while others wrote to a new partition of the same name. The rebuild under the same addresses excludes that.
- If a source aborts a move with a complete copy and is rebuilt before it tells the destination, nothing deletes that
  copy until the partition next moves to that group. Keeping too much was preferred to deleting the only copy.
