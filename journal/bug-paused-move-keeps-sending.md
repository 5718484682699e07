# A paused move kept sending its window

Found by a model-run test of the store.

**Symptom.** From 3 s to 18 s after `move pause`, each destination node received 31 MB, while the status had a rate of 0.

**Cause.** A pause only started nothing new, and up to 16 chunks were in flight.

**Fix.** A pause ends each export and download that a majority does not have yet. A paused move that has to send changes says so
in `limited_by`.

**Test.** `simulation.TestPauseEndsTheDownloadsInProgress`.

**Cost.** The partial downloads, at most one window, are repeated after the resume, and the copied bytes fall by their size.
