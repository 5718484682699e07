# An HTTP connection outlived its certificate

Found by a model-run test of the store.

**Symptom.** After a CA replacement, a scraper with renewed files got status 403 for as long as it reused its connection.

**Cause.** A connection keeps the certificate of its handshake, and the refusal left it open.

**Fix.** Status 403 closes the connection.

**Test.** `TestScraperReconnectsWithItsRenewedCertificate`.

**Cost.** One scrape fails.
