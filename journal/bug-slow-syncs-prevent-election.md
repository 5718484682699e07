# No election finished while log syncs were slow

**Found by** a model-run test of the core.

**Symptom.** With syncs of 0.8 s on a voter that the majority needed, a group that lost its leader never elected another.

**Cause.** A vote is sent after its sync. By then the candidate's timeout had ended the election, and nothing lengthened that timeout.

**Fix.** A replica without a leader stops its election timer while its own term or vote waits for a sync. It doubles the timeout for each term after the first that ends without a leader, up to
32 times. Voters back off too, or their PreVotes would end the candidate's term.

**Test.** `TestElectionTimeoutGrowsUntilALeaderIsKnown`. **Cost.** After three split votes in a row, the fourth election starts later.
