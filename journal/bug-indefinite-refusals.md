# Refusals that had an effect, or hid the outcome

Model-run testers found the first three. The project's records had the fourth.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A refused `AdvanceFence` without `is_for_range` changed the lowest range's fence. | The node checked the bounds after the proposal. | It checks before. A split in between gives an error without a `Refusal`. | `scenario.TestRefusedAdvanceFenceKeepsTheFence` |
| After a leader's pause, a batch across atomic prefixes ended with an unknown outcome instead of a final refusal. | The delayed attempt could still apply after a change of the prefix, so the client could not trust the refusal. | From cluster version 6, the refusal of a repeated attempt becomes the ID's result, and says so. | `TestRepeatedBatchAcrossPrefixesIsRefusedForGood`, `client.TestCancelledWriteIDIsAFinalRefusalAfterALostAttempt` |
| Excess gets caused the refusal of a Go client's only write. | Its `GetWritePosition` waited among the gets. | That call uses the share of writes. | `node.TestWritePositionUsesTheShareOfWrites` |
| The second release's client adopts the fence in a refusal. A batch that it gave up could then apply after the owner's later one. | Two writers shared a fence. | `current_fence` has a mark, and a batch that carries it is refused as final. | `scenario.TestFenceOfARefusalIsNotUsable` |

**Cost.** A program that adopts `current_fence` must call `AdvanceFence` instead.
