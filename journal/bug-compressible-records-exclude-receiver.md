# Compressible records made a move leave a healthy replica behind

Found by a model-run test of the store.

**Symptom.** With records that compress 10:1, a replica with two thirds of its peers' speed got a third of the files from the
move, and fetched the rest.

**Cause.** Its lag in logical bytes was compared with two windows of file bytes, which was 3 or 4 such chunks of a window of 16.

**Fix.** The limit is the logical size of the latest 32 committed chunks, each counted as at least 32 MiB.

**Test.** `mover.TestReceiverLagCountsChunksAtAnyCompression`.

**Cost.** Such a move runs at the speed of that replica, as one of incompressible records does.
