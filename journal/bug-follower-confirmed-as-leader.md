# `ConfirmLeader` could succeed on a follower

**Found by** a model-labelled reading of the code. It was not seen in a running cluster.

**Cause.** A leader that stepped down between the check and the read round got its read index from its successor.

**Fix.** The leadership must be unchanged after the round.

**Test.** `TestFormerLeaderIsNotConfirmedByItsSuccessor`. **Cost.** None.
