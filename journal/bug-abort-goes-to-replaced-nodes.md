# A source sends an abort only to replaced nodes

Found by a model-run test of the store.

**Symptom.** A move was cancelled while its source was down, and every node of the destination was replaced. `group remove` of the
source was then refused permanently, because it had not delivered the abort.

**Cause.** Only a running move received the new addresses of its destination.

**Fix.** The control group sends them with a pending abort, and when a removal finds an undelivered one.

**Test.** `TestSourceOfAnAbortedMoveLearnsTheDestinationsNewNodes`.

**Cost.** None.
