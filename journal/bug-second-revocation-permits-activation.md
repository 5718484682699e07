# A second revocation lets the first revoked move activate

Found by a model-run test of the store.

**Symptom.** Two moves of one partition to one group were cancelled in turn while their source had no majority. A paused former
leader of the source then resumed, and sent the activation of the first. Both groups served the partition, and a write that the
destination acknowledged was lost, in 3 of 3 runs.

**Cause.** The activation was compared only with the latest revoked move, although the record still held the first as prepared and
revoked.

**Fix.** A record that is marked as revoked is never activated. Rejecting every ID up to the latest revoked one would be wrong: a
source takes the rejection of a repeated activation as permission to serve again. Released versions revoke only unprepared moves,
whose activation was already rejected, so their logs replay unchanged.

**Test.** `TestRevokedMoveStaysRevokedAfterALaterRevocation`.

**Cost.** None.
