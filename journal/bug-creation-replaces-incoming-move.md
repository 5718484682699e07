# A creation could replace the store of a committed move

**Found by** a model's review of the library; it was not run with separate processes.

**Symptom.** By the code, a `CreatePartition` at the destination between the commit and the activation deleted that copy, and the source then released
its own.

**Cause.** The catalog takes a newer ID as proof that the move has ended. Only the node's directory ensures that.

**Fix.** `CreatePartition.preserves_incoming` rejects the command instead. It is a field so that existing logs replay unchanged.

**Tests.** `catalog.TestCreationDoesNotReplaceAMoveThatMayHaveCommitted`.

**Cost.** A host must set the field.
