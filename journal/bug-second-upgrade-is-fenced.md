# A second upgrade, after a return to the earlier release, fenced every node

Found by a model-run test of the store.

**Symptom.** A cluster was upgraded, went back to the copies of its directories, and was upgraded again without a reboot. Every
node reported an old disk until `group accept-restore`.

**Cause.** The earlier release does not update the sync markers that the first upgrade left.

**Fix.** None in code: a node cannot tell this from a restore of those copies under the new release, which must be fenced. The
changelog's way back now has the reboot.

**Test.** None; `scenario.TestRestoredGroupIsFencedUntilAccepted` covers the fence.
