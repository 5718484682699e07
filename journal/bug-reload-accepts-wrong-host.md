# A running node loaded another host's certificate

Found by a model-run test of the store.

**Symptom.** After another node's files were copied to a leader, no new client could reach its group, and the node could not have
restarted.

**Cause.** Only the start checked the host and server authentication.

**Fix.** Every reload makes that check. A node that reopens its replica also keeps its loaded certificates; it read the files
again, and exited if they were invalid.

**Test.** `TestCertificateOfAnotherHostIsNotLoaded`.

**Cost.** None.
