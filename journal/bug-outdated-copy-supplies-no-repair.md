# No repair uses an outdated copy, even if it is the only one (open)

Found by a model-run test of the store.

**Symptom.** Two replicas lost their stores and kept their logs. The third returned from a backup that lacked one write, which those logs held.
All three stayed under repair, and the partition was unreadable. Nothing was deleted.

**Cause.** The third joins again with a catalog snapshot past its store, so it needs a repair too, and then reports no state. The others could
copy it and replay their logs, but a repair lists only peers that report a state.

**Not built.** Range restores already use such a copy until its repair first changes it. Repairs would need a new field in the report, range plans and
change batches from that copy, and a model of it in the simulation. A repair can also supersede its own store on its exporter's word, so I did
not change its choice of exporters without time for those tests. No fix was tried.

**Test.** `scenario.TestKnownIssueOutdatedCopySuppliesNoRepair`.
