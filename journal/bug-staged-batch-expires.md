# A staged change batch expired while it waited for its turn

Found by a model-run test of the store.

**Symptom.** A move with `--max-rate 140KB/s`, one value of 16 MB and one of 265 kB aborted after 3 minutes with "a staged file is
lost". Nothing had failed.

**Cause.** The small batch was staged at once, and could be proposed only after the large one. Each receiver deleted it as unused
after 60 s, and the session still counted it as held.

**Fix.** The session repeats `StageFile` every 15 s for an item that it has not submitted, which renews the retention. A receiver
counts as a holder only for 30 s after its latest confirmation. Both times derive from the retention, and repairs share the code.
Exporting such a batch again was rejected, because it repeats the download every 30 s on a link that is already slow.

**Test.** `simulation.TestStagedBatchOutlastsASlowPredecessor`.

**Cost.** One small call per waiting file and receiver every 15 s.
