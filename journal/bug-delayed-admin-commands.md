# A delayed admin command undid a later one

Found by a model-run test of the operator's tools, with a proxy that delayed one connection by 6 s.

- A `partition drop` gave up. The operator repeated it, created the partition again and imported it. The first request then deleted the new partition.
- The first attempt of a `move resume` arrived after a later `move pause`, and the paused move cut over. Both commands had exited 0.

**Cause.** A request named its object, but not when it was made. Reading the others showed the same fault:

| Request | What a late copy could do |
| --- | --- |
| `CreatePartition`, `StartMove` | Bring back a partition that was dropped since, or start a move again after its repetition was cancelled |
| `UpdateMove` | Release a held cutover, or delete a kept copy whose time was extended since |
| `SetGroupDraining`, `RemoveGroup` | Undo a `group undrain` |
| `ReplaceNode`, `RemoveNode` | Remove a node that was added again, or the reverse; also on the way from the control leader to the group |
| `AcceptRestore` | Accept a second restore |
| `TransferLeader` | Undo a later transfer |

`CancelMove` names a move that never runs again, and `AddGroup` an ID that is never used again, so both were safe.

**Fix** (control/sequence.go). The client fetches a sequence number before its first attempt. The control group stores the highest number
for each object in the same write as the effect, and refuses a lower one. A final refusal is stored too, so no other attempt of that request
applies afterwards. Membership commands carry the number into the group's catalog, which applies the same rule. A number was at first the leader's
term and a counter, which [overflowed](sequence-numbers.md). The table has 1,024 objects, and one minimum for all evicted ones.

`expected_creation_id` and an expected revision were the first idea. They need another field and another read for each request, and a
`move pause` that changes nothing would not stop an earlier `move resume`.

The repetition of a refused request was at first answered as superseded, which a client that had missed the refusal reported as an unknown outcome. It now gets the refusal again.

A client that sets no number is ordered by arrival. A leader transfer can still arrive late at the data group, where it changes no data.

**Tests.** `TestDelayedDropSparesLaterPartition`, `TestRepeatedRequestsDoNotUndoLaterOnes`, `TestRefusedRequestNeverApplies` and
`TestSequenceNumberChangesOnlyWhileRequestCannotHaveApplied`.

**Cost.** One more round trip for each command, one control write for a command that is refused or changes nothing, and a new kind of control record.
