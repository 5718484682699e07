# Bug notes: memory limits and overload

Each note describes the code of its time. Comments refer to a note by its heading.

## conditions-retain-stored-values

**Small conditional writes exhaust the memory of every replica.**

Found by a model-run test of the store.

**Symptom.** 80 concurrent `PutIfAbsent` calls of one byte, on keys with values of 16 MiB, got all three replicas killed in
cgroups of 1 GiB. Two were killed again at each restart, while they replayed the log.

**Cause.** A batch kept a copy of the stored value of each key with a condition, and no limit counted those.

**Fix.** The stored value is compared with the expected values while it is read, and is not kept.

**Test.** `TestConditionsRetainNoStoredValue`.

**Cost.** None.

## deferred-sublevels-exceed-memory-limit

**Scans of moving partitions with large values exceed the memory limit.**

Found by a model-run test of the store.

**Symptom.** Two partitions with held moves got batches of one small key and a value of 16 MiB, while clients scanned them. A
source node reached 1,054 and 1,116 MiB with a limit of 1 GiB, and 871 MiB without the moves.

**Cause.** A transfer defers compactions until level 0 has about 14 sublevels. A scan or compaction holds a block of each, and the
budget assumes about six values.

**Fix.** A write of a value above 6 MiB suspends its store's deferral for two minutes. Sixteen sublevels of smaller values fit the budget. Change
batches do not count, so a destination defers as before.

With separate processes, a limit of 1 GiB and 16 scanning clients, the highest peak of a source node was 1,258 and 1,387 MiB before, and 880 and
827 MiB after, in alternating runs.

**Test.** `TestTransferDefersNoCompactionOfLargeValues` was expected to fail before. Its compactions of 16 MiB values then timed out under the race
detector, so it now deletes its large value in the same write. It also checks that a value at the limit leaves the deferral in force.

**Cost.** A source that takes such writes compacts during its move as it does without one. The effect on the move's rate and on latency was not measured.

## forwarded-calls-block-healthy-group

**One group's outage failed writes to another.**

Found by a model-run test of the store.

**Symptom.** While a node forwarded 10 writes/s of 1 MiB to a group without a majority, it refused about 70% of such writes to its
own group.

**Cause.** A forwarded call is retried for 10 s, and kept its reservation in the budget of the node's own calls.

**Fix.** A call that is forwarded moves to a budget of its own, of which one partition may hold half.

**Test.** `TestCallsForAnUnavailableGroupBlockNoOtherPartition`.

**Cost.** The new budget takes 56 MiB of a limit of 1 GiB, from what was unassigned. Calls for many partitions of an unavailable
group can still fill it, which refuses other forwarded calls as retryable.

## forwarded-reads-exceed-memory-limit

**Forwarded reads exhaust the memory of the node that forwards them.**

Found by a model-run test of the store.

**Symptom.** A control node in a cgroup of 1 GiB was killed while it forwarded reads of 16 MiB values to seven groups, in 2 of 2
runs.

**Cause.** It reserved a response only after it had received and decoded it.

**Fix.** The proxy rejects a response above 64 KiB by its length prefix, reserves that length, and repeats the read. Its stream
window is 128 KiB.

**Test.** `TestForwardedReadReceivesOnlyWhatItHasReserved`.

**Cost.** The leader executes a forwarded read twice if its response exceeds 64 KiB. The Go client normally calls the leader
directly.

## http-headers-exceed-memory-limit

**HTTP headers took a node past its memory limit.**

Found by a model-run test of the store.

**Symptom.** 111 connections without a certificate, each with 1 MB of header fields and a body that never came, took a node with a
limit of 1 GiB to 1,546 MiB.

**Cause.** The HTTP server had the default header limit, and no timeout after the header.

**Fix.** Headers are limited to 8 KiB, a request to 10 s, a response to 30 s and an idle connection to 2 minutes. The response's
timeout also frees the slots of scrapers that never read. The reproduction now peaks at 52 MiB with 200 connections.

**Test.** `TestHTTPRequestsAreBoundedInSizeAndTime`.

**Cost.** A browser with more than 8 KiB of cookies for the host gets status 431.

## large-batches-escape-memtable-limit

**Large batches were outside the memtable limit.**

**Found by** a model-run test of the store.

**How it showed.** One batch of 131,072 keys to each of 120 partitions left 642 MiB of live heap, with a memtable limit of 64 MiB.

**Cause.** Pebble keeps a batch that is too large for a memtable in the Go heap, outside the counter that the limit used. It stays
reachable after its flush too, because Pebble reslices its queue without clearing the array.

**Fix.** Such batches count against the limit. A flush moves the queue to a new array, and the batches count until the following flush,
when readers leave the old one. My first attempt stopped counting at the first flush, and changed nothing: 643 MiB. Its test trusted
Pebble's metrics and passed without the fix; a heap profile showed the second cause.

**Test.** `TestLargeBatchesCountAgainstTheMemtableLimit` measures the heap, and failed with the first attempt.

**Cost.** More flushes while many partitions take large batches, and one more private field of Pebble.

## metadata-exceeds-memory-limit

**gRPC metadata counted against no limit.**

Found by a model-run test of the store.

**Symptom.** 130 unfinished calls with 8 MiB of metadata each took a node with a limit of 1 GiB to 1,283 MiB.

**Cause.** gRPC for Go accepts 16 MiB of headers by default, and a call was charged 8 KiB.

**Fix.** Metadata is limited to 8 KiB, and each call is charged for that.

**Test.** `TestLargeMetadataAndControlRequestsAreRefused/metadata`.

**Cost.** A node admits half as many small unary calls at once: 3,584 at 1 GiB. Multiplexed calls are not affected.

## overload-delays-other-requests

**One partition's overload delays the others.**

Found by a model-run review of this journal.

**Reads.** A node queued all reads in one order of arrival, and refused them alike: beside reads that needed 120% of the slots, a partition that needed 10% had about 5%
of its reads refused. Partitions now have [fair shares](../fair-shares.md), and `readlimit.TestReadsOfAnOverloadedPartitionDoNotDelayTheOtherPartitions` is the regression test.

**Writes,** still open. A group replicates its log in order, so a small write waits for the batch before it. One batch of 32 MiB caused gaps of
2.2 s [on 340 Mbit/s](../overload.md). `writelimit.TestKnownIssueLargeBatchOnASlowLinkDelaysOtherWrites` shows it. A fix must split an atomic batch over
several log entries, which changes the log's format.

## oversized-entry-blocks-group

**One padded request stopped a group.**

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

## prefetch-iterators-exceed-memory-limit

**Small batches beside large values took every replica past its memory limit.**

Found by a model-run test of the store.

**Symptom.** Six batches of 128 deletions, to six partitions with values of 16 MiB, took all three replicas to 1.3-1.6 GiB with a
limit of 1 GiB.

**Cause.** Each of a store's 16 prefetch workers opened an iterator after a run of absent keys. That kept its last block while the
worker waited for the next one. The engine bounded only the blocks that were being loaded.

**Fix.** The iterators that read for writes, those of key filters included, share one semaphore for each node. A worker that gets
no unit uses point reads, and a filter's build skips that step.

**Test.** `partition.TestPrefetchWorkersHoldABoundedNumberOfBlocks`. On real nodes the same batches now leave the peak at 592 MiB.

**Cost.** Loads of new keys use more point reads if more workers run than there are units, of which a node has one for each 512
MiB of memory. Not measured.

## reflection-exceeds-memory-limit

**Reflection responses counted against no limit.**

Found by a model-run test of the store.

**Symptom.** 16 reflection streams with requests of 16 MiB, whose responses nobody received, took a node with a limit of 1 GiB to
1,292 MiB.

**Cause.** A response repeats its request, and every service accepted requests of the size of a batch.

**Fix.** A request to any service but KV is limited to 8 KiB. The reproduction now peaks at 21 MiB.

**Test.** `TestLargeMetadataAndControlRequestsAreRefused/reflection`.

**Cost.** None for a valid request.

## refusal-quotes-whole-key

**A refusal quotes a whole key.**

Found by a model-run test of the store.

**Symptom.** The refusal of a deletion with a value could have 64 KiB. By reading, gRPC clients that limit metadata to 8 KiB would
lose its cause.

**Cause.** It quoted the key, of up to 16 KiB, with four characters for a byte.

**Fix.** It quotes the first 64 characters.

**Test.** `TestRefusalQuotesOnlyTheStartOfAKey`.

**Cost.** None.

## verifications-exceed-memory-limit

**Concurrent verifications exhaust the memory of every replica.**

Found by a model-run test of the store.

**Symptom.** `VerifyPartition` for 40 partitions at once, each with three values of 16 MiB, got all three replicas killed in
cgroups of 1 GiB.

**Cause.** Each scan holds its blocks outside the cache, also while it waits for its pacer, and nothing limited their number.

**Fix.** A replica scans for four verifications at a time. The others keep their snapshots and wait.

**Test.** `TestVerificationWaitsForOneOfALimitedNumberOfSlots`.

**Cost.** A fifth verification waits for one of the first four, however small its partition is.
