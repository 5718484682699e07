# A move with a low rate limit stalled another move of its group

Found by a model-run test of the store.

**Symptom.** On nodes with 1 GiB, a move of 20 MB took 126 s beside one that had `--max-rate 200KB/s` and a backlog.

**Cause.** The limited move kept four batches of 8 MiB in its exporters' memory until their downloads ended, and the other move's
batch waited for that memory.

**Fix.** Under a rate limit a batch has the bytes of one second, at least 1 MiB, and none starts while the held ones need 4 s or
more. An export that still waits, as behind one large value, moves to another exporter after 6 s.

**Test.** `simulation.TestLimitedMoveHoldsLittleExportMemory`.

**Cost.** More and smaller batches below 8 MiB/s. The cutover's batch is not limited.
