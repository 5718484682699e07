# One exporter's slow link kept a move or a repair from ending

Found by a model-run test of the store.

**Symptom.** With 6 MB/s of writes, and a link of 500 kB/s or none from one source follower to the destination, a move stayed in
`catching_up`. A repair with such a link from one peer did not end either.

**Cause.** A follower's change batch was measured only to the end of its export, so its link never counted, and only chunks were
given up as late.

**Fix.** Every batch is measured until a majority has staged it, and a failed download counts as slow. A late batch is exported
again elsewhere, by the rule in bug-only-chunk-stalls.md. The old measurement existed so that paced downloads would not shift a
backlog to the source's leader. The leader's expected time now includes the download time that both followers have, up to 3 s.

**Test.** `simulation.TestCatchUpAvoidsAFollowerWithAFaultyLink` and `TestRepairAvoidsAPeerWithASlowLink`.

**Cost.** Finding the slow link takes about 6 s. While batches take over 4 s from both followers, the leader exports some of them.
