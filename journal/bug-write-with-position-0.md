# A write was sent with position 0

**Found by** a model-run tester, once: a forwarded write to a restored partition ended with an unknown outcome, because its range "keeps no results for write_id.position 0".

**Cause.** A call read the position into the range's cache entry, and later fetched the entry again for its attempt. Another call can remove it in between, and the new one has position 0.
The read can also be routed to another range meanwhile. Both come from reading the code; I do not know which of them the tester met.

**Fix.** One invariant, `needsWritePosition`, is checked on the entry that the attempt uses: it is the one that the call has refreshed, and its range has issued its position. Otherwise the call reads again.

**Test.** `client.TestAttemptHasAnIssuedPositionAfterACacheChange`, which sent position 0 before the fix.
