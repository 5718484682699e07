# Reflection responses counted against no limit

Found by a model-run test of the store.

**Symptom.** 16 reflection streams with requests of 16 MiB, whose responses nobody received, took a node with a limit of 1 GiB to
1,292 MiB.

**Cause.** A response repeats its request, and every service accepted requests of the size of a batch.

**Fix.** A request to any service but KV is limited to 8 KiB. The reproduction now peaks at 21 MiB.

**Test.** `TestLargeMetadataAndControlRequestsAreRefused/reflection`.

**Cost.** None for a valid request.
