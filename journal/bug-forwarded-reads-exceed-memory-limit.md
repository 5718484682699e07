# Forwarded reads exhaust the memory of the node that forwards them

Found by a model-run test of the store.

**Symptom.** A control node in a cgroup of 1 GiB was killed while it forwarded reads of 16 MiB values to seven groups, in 2 of 2
runs.

**Cause.** It reserved a response only after it had received and decoded it.

**Fix.** The proxy rejects a response above 64 KiB by its length prefix, reserves that length, and repeats the read. Its stream
window is 128 KiB.

**Test.** `TestForwardedReadReceivesOnlyWhatItHasReserved`.

**Cost.** The leader executes a forwarded read twice if its response exceeds 64 KiB. The Go client normally calls the leader
directly.
