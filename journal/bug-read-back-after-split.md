# `member.ReadBack` failed in a host that splits

**Found by** a model-run tester, with a copy of the example host that could split. A split soon after a restart stopped the intact lower part on every replica. A split
before the read-back made the move's source keep its copy for ever.

**Causes.** The read-back compared the records with a provisional digest, and took the difference for damage. It also started only for the move in the report's partition record, and the
report of a split-off store had none.

**Fix.** A read-back starts only with an exact digest, and is repeated if its snapshot has none. The report of a split-off store names the move that it comes from, in `Store.OriginMove`.

**Tests.** `TestReadBackOfASplitStoreWaitsForItsExactDigest` and `TestSplitOffStoreLearnsOfTheMoveThatAwaitsItsReadBack`.
