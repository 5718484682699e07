# `partition verify` hung on a follower that received no entries

Found by a model-run test of the operator's tools, with a follower that was cut off from its peers or had a full disk.

**Cause.** The follower waited without a limit for the verification's log entry, and did not know that it lagged.

**Fix.** That wait ends after 15 s, and the replica is reported as not checked. The scan itself still has no limit.

**Test.** `TestVerifyReportsFollowerThatReceivesNoEntries`. **Cost.** A replica that is over 15 s behind is not checked.
