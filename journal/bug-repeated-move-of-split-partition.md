# A repeated `move start --request-id` undid a later move

**Found by** a model-run tester, who moved a split partition, moved one range on, and repeated the first command. It moved that range back.
A repetition without a later move printed no moves, and `--dry-run` failed for any split partition.

**Cause.** The command planned again from the present ranges. Only each range's move had a request ID, and a new range had a new one.

**Fix.** The command first finds the moves that its ID has started, by a dry run for each range in the list of moves, and returns them. It starts only the
moves that an interruption has left out: none for keys that any move has taken since, or for a later partition of that name. That also holds
after the ranges have been merged. A dry run checks each move, and the space that they need together.

| Option | Why not |
| --- | --- |
| Show the request ID in `Move` | The released nodes would not, and the command would plan again. |
| Start nothing once the ID is known | An interrupted command could never be finished, and would exit 0. |

The first fix looked only at moves with later IDs. A model-run tester held a move out of the destination open during the first command, which skipped that range;
the repetition then moved it back. A first command is now refused while a range is moving to another group, and a move that completed after the first own one was created counts as later.

**Cost.** One dry run for each range and destination in the partition's listed moves. If every range is already at the destination,
a new ID is now an error, as for a partition that is not split: nothing would record it, so its repetition could undo a later move.

**Tests.** `TestRepeatedMoveOfSplitPartitionReturnsItsMoves`, `TestRepeatedMoveOfSplitPartitionStartsOnlyWhatIsMissing`,
`TestRepeatedMoveOfSplitPartitionKeepsLaterCutoverOfEarlierMove`.
