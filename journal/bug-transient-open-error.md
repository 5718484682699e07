# One read error at a start condemned a store

**Found by** a model-run test of the store.

**Symptom.** After one failed read of each replica's manifest, the partition stayed unavailable with intact files.

**Cause.** A store whose opening had reported damage was never opened again.

**Fix.** It is tried three times, and again after each repair that stalls without having replaced it.

**Tests.** `TestTransientErrorAtOpenDoesNotCondemnTheStore`.

**Cost.** The repair of such a store starts 0.5 s later.
