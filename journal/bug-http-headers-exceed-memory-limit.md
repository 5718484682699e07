# HTTP headers took a node past its memory limit

Found by a model-run test of the store.

**Symptom.** 111 connections without a certificate, each with 1 MB of header fields and a body that never came, took a node with a
limit of 1 GiB to 1,546 MiB.

**Cause.** The HTTP server had the default header limit, and no timeout after the header.

**Fix.** Headers are limited to 8 KiB, a request to 10 s, a response to 30 s and an idle connection to 2 minutes. The response's
timeout also frees the slots of scrapers that never read. The reproduction now peaks at 52 MiB with 200 connections.

**Test.** `TestHTTPRequestsAreBoundedInSizeAndTime`.

**Cost.** A browser with more than 8 KiB of cookies for the host gets status 431.
