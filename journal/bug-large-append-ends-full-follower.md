# The largest batch ended a follower with little free space

Found by a model-run test of the store.

**Symptom.** A follower with 32.1 MiB free received a batch of 33 MiB as encoded, and exited with `no space left on device`.

**Cause.** It compared its latest measurement with 32 MiB, which is less than the largest message, and ignored what it had
accepted since.

**Fix.** The limit is 40 MiB, and accepted entries count against it until the next measurement.

**Test.** `replica.TestFollowerAcceptsNoMoreAppendsThanItsFreeSpace`.

**Cost.** A follower stops receiving data 8 MiB earlier.
