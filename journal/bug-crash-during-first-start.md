# A crash during a node's first start stopped its group later

**Found by** a model-run test of the consensus layer.

**Symptom.** A node that was killed during its first start later led with incarnation 0. The control group took that for a rebuild, and fenced
the other nodes at their next start.

**Cause.** `bootstrap` stored the first snapshot before the initial members, and nothing supplied them once there was a snapshot.

**Fix.** The members are stored first, and admission repeats an unfinished bootstrap from them. A log that already lacks them adopts a peer's.

**Test.** `TestCrashDuringBootstrapKeepsTheIncarnation` crashes at every file operation. **Cost.** None.
