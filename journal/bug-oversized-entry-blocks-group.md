# One padded request stopped a group

Found by a model-run test of the store.

**Symptom.** With one follower down, a `Batch` of 40 MiB, nearly all of it an unknown protobuf field, stopped every write of the
group. Restarts did not help.

**Cause.** A client's request was compared with the peers' message limit, unknown fields were copied into the log entry, and
nothing bounded an entry. The entry then fitted no message to a peer.

**Fix.** A request is limited to the documented 36 MiB, unary and multiplexed requests are decoded without unknown fields, and
`propose` refuses any command over 36 MiB, whatever its origin.

**Tests.** `TestPaddedBatchOverTheMessageLimitIsRefused` and `TestUnknownFieldsOfRequestsAreDiscarded`.

**Cost.** None for a valid request.

**A corrected test.** `addEmptyElements` meant to fill a request to the limit, but exceeded it by the length of the partition's
name. The request now has exactly the limit, so that the node still has to refuse it by its number of elements.
