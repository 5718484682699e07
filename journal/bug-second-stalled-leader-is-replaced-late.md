# A second stalled leader is replaced late (open)

Found by a model-labelled review of the documents.

**Symptom.** The documents excepted this case from the 2 s bound. In the model of the rule, a leader whose disk hangs 2.5 s after
it replaced another such leader is replaced after 2.2 s. It was not run on real processes.

**Cause.** For 8 s a new leader assumes that its predecessor's delay comes with the role, and subtracts twice that from its own.

**Attempt.** Assuming only the predecessor's least delay met the bound, but `TestDelayThatFollowsTheLeadershipCausesOneHandover`
then failed, and a modelled overload caused three handovers in a minute instead of one. Overload is more common than two stalls in
8 s, and each handover costs a cold cache, so the change was not kept.

**Test.** `TestKnownIssueSecondStalledLeaderIsReplacedLate`, expected to fail.
