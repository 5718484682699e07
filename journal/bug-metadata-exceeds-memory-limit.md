# gRPC metadata counted against no limit

Found by a model-run test of the store.

**Symptom.** 130 unfinished calls with 8 MiB of metadata each took a node with a limit of 1 GiB to 1,283 MiB.

**Cause.** gRPC for Go accepts 16 MiB of headers by default, and a call was charged 8 KiB.

**Fix.** Metadata is limited to 8 KiB, and each call is charged for that.

**Test.** `TestLargeMetadataAndControlRequestsAreRefused/metadata`.

**Cost.** A node admits half as many small unary calls at once: 3,584 at 1 GiB. Multiplexed calls are not affected.
