# A hung exporter stalled a partition of one chunk

Found by a model-run test of the store.

**Symptom.** With table reads of 5 s on one source follower, a move of 10 MB had copied nothing after 45 s.

**Cause.** A chunk was late only in comparison with a delivered one, and there was none.

**Fix.** An exporter that has the only slow items loses one after 6 s, if under a quarter of its export or download is done,
another exporter is not known to be as slow, and the rate limit does not explain the time. Each attempt multiplies the time
allowed on that exporter by about 5, so an item that is slow everywhere completes. The latest error names the node.

**Test.** `simulation.TestOnlyChunkLeavesAFaultyExporter`. `TestOnlyChunkReachesSlowReceivers` bounds the cost. It first failed
because the simulator dropped the progress of a download that followed a cancelled one of the same file.

**Cost.** If the receivers are the cause, the attempts are wasted: 70 s for a simulated chunk that takes 335 s.
