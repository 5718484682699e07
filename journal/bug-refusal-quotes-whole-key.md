# A refusal quotes a whole key

Found by a model-run test of the store.

**Symptom.** The refusal of a deletion with a value could have 64 KiB. By reading, gRPC clients that limit metadata to 8 KiB would
lose its cause.

**Cause.** It quoted the key, of up to 16 KiB, with four characters for a byte.

**Fix.** It quotes the first 64 characters.

**Test.** `TestRefusalQuotesOnlyTheStartOfAKey`.

**Cost.** None.
