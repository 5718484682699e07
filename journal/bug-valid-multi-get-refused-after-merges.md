# A valid MultiGet was refused as final after merges

**Found by** a model-run tester. A client that had been idle during merges sent concurrent calls across ranges. About one in a thousand failed with `ErrInvalid`, "use a client that supports ranges".

**Cause.** A refusal added a boundary to the table, and another call's lookup of a merged range removed the table. The keys then formed one part again, and the refusal was returned. `BatchByRange` shared the code.

**Fix.** Neither returns a refusal for the bounds any more. They send the part again, and end as retryable if boundaries keep disappearing.

**Test.** `client.TestPartIsSentAgainIfItsNewBoundaryIsRemoved`. The tester's script had no failure in 32,000 calls.
