# A restart deleted the upper range of a repeated split

**Found by** a model-run tester. A group was restored to before a merge, and then to after it. It repeated the split, and served. After a clean restart,
all three nodes had deleted the upper range, with its acknowledged writes.

**Cause.** The repeated split gave its store the ID of the original split, which the same log had released as the merge's source. A start replays the log, and the old release deleted the new store.

**Fix.** No log uses a store ID twice. From cluster version 6 on, a replayed split derives the store's ID from its log index, as a restarted copy does. The partition's record keeps the split's ID as its owning operation.

| Other way to repeat an ID | Why it does not |
| --- | --- |
| A creation, a move or an ordinary split, also at the key of a merge | Its ID must exceed the name's highest ID, which a drop, a merge, a quarantine and `ForgetNames` all keep. |
| An ID that a restored or rebuilt control group allocates again | A group gets no command before it has reported its highest ID. |
| A reverse move | It uses the kept store, which was never removed. |
| A replayed split at version 5 | The parent must have the key again, which takes a merge. |

A range's name is reused after a merge, but no file is found by name.

Rejected: to skip the removal of a store that is ahead of the command. Each replayed removal would have to open its store. A follower that gets a snapshot would also still take its earlier store for the later one.
Deriving the ID only if the name's highest ID shows a reuse was rejected too: a boundary that the directory adopts can have the ID of a move of the lower range.

**A second fault** showed on real processes if the upper range was in another group in the first copy. The directory then adopts the boundary under the ID of the merge, or of a later move.
The second restore's group refused that split, as ended or because its own store had the ID, and quarantined the whole intact partition. With a derived store ID, it can accept the split.

**Tests.** `TestRestartKeepsTheStoreOfASplitThatRevertedAMerge`, `TestReplayedSplitNeverReusesAStoreID`, `TestReplayedSplitMayHaveTheIDOfTheMergeThatItReverts`, `TestReplayedSplitMayHaveTheIDOfItsLowerStore`.

**Cost.** None was measured. A rebuild of the control group cannot trace such a range's first ID past a later move, as after a restarted copy.
