# Bug notes: the client and write IDs

Each note describes the code of its time. Comments refer to a note by its heading.

## abandoned-batch-passes-fence

**An abandoned batch overwrote a new fenced writer's batch.**

Found by a model-run check of recorded requests.

### How it showed

A running writer adopted a new writer's fence, and gave up a delayed batch. That batch then applied over the new writer's. A writer's abandoned batch
could also follow its own next one.

### Cause

Running writers continued by adopting each new fence, so a fence excluded only the batches that were given up before it was advanced. Concurrent
`AdvanceFence` calls could return one fence too, because the leader read it from the catalog after the apply.

### Attempts

- A second advance before the writer's first batch made the reproduction pass, but the running writer adopted that fence as well.
- Stopping a writer at its first refusal was not built. Running writers are promised to continue, and a move changes the fence too.

### Fix

A fence belongs to one writer, until that gives up a batch. A refused writer advances the fence itself, and each call returns the fence of its own log
entry. A batch applies only with the current fence, and no fence returns, so no batch that was given up can follow a later one of any writer.

Writers then refuse each other's batches, and a fast one could starve a slow one. So a refused writer asks for `hold_ms`, twice the duration of
its refused attempt, and the leader grants those holds in order of arrival. That queue is in memory, and no answer depends on it.

The first version queued only 1 s of holds, and refused the other callers. A model-run test found that one of 24 writers, with syncs of 50 ms, then
waited for over 35 s. The slowest now takes 12.3 s. Together they apply 511 batches in 40 s, against about 8,900 with a shared fence.

Shared writers at first adopted any fence, which kept an ordinary writer's abandoned batch alive, as another model-run test found. They now ask the
leader, which returns the current fence only if it gave that to a shared writer, and otherwise advances it.

A running writer can still send a batch while the response to another's `NewFencedWriter` is in transit. Nothing distinguishes that from its next batch.

### Test

`scenario/fenced_writer_test.go`, on real nodes, and `replica.TestFenceHoldsAreGrantedInOrderOfArrival`.

### Cost

One `AdvanceFence` after each move or abandoned batch, and two new request fields. Concurrent writers alternate, and resend the batches in flight at each
change. One whose upload takes over 30 s waits until the others pause. `import` promises less, and keeps the parallel behavior through
`NewSharedFencedWriter`.

## abandoned-read-not-repeated

**A client without retries failed a read that it had abandoned itself.**

Found by a run of the client's tests on overloaded cores.

### How it showed

A read failed with "the connection has stalled", although the leader was serving.

### Cause

The node or path for which the attempt was abandoned had already been tried in that round, which ended the call.

### Fix

An abandoned attempt clears the list of visited nodes, until the retry timeout has expired.

### Test

`TestAbandonedReadIsRepeatedEvenWithoutRetries` in client.

### Cost

None.

## announced-node-prevents-eviction

**An announced node prevented the eviction of lost write results.**

Found by a model-run review.

**Symptom.** With a block of write results damaged in every replica, and a replacement that was announced but not running, the table stayed damaged.

**Cause.** The leader evicts the results only if every peer answers that it cannot export them. It counted the announced node, which has no store.

**Fix.** It skips members that have not joined. A member that is down still prevents the eviction, because it may have the results.

**Test.** `scenario.TestAnnouncedNodeDoesNotPreventTheEvictionOfLostWriteResults` failed before.

**Cost.** None.

## client-collapse-not-reproduced

**A client collapsed with 14,000 goroutines waiting for mutexes.**

Found by a benchmark run ([scale.md](../scale.md)).

### How it showed

Twice a load generator on a slow host stalled at its start and did not recover.

### Cause

Not established. One candidate: a starved client saw its own health checks as late, took its connections for stalled, and abandoned and repeated every
call.

### Fix

None is proven. Time in which the client did not run no longer counts toward a stall, and the routes have no mutex any more. The collapse again did
not repeat. With 40,000 reads/s on three busy cores and a leader that stalled for 750 ms, the earlier client recovered in 2,064, 797 and 880 ms, and
this one in 3,816, 886 and 805 ms. `BenchmarkGet` gave 52,000 to 61,000 calls/s before, and 57,000 to 63,000 after.

### Test

None fails. The measurement is `BenchmarkRecoveryFromStall` in client.

### Cost

None measured.

## client-tests-depend-on-load

**The client's tests failed on a loaded machine.**

**Found by** model-run repetitions of the tests under the race detector.

**Symptom.** With six such processes on one core, ten tests failed, among them `TestWriteSkipsNodeThatNeverCompletesHandshake` and
`TestWriteLimitAppliesToAllConnectionsOfANode`. They counted too many attempts, or got "the handshake has not completed".

**Cause.** The client is meant to leave a connection that is silent for 100 ms, and to skip a handshake of over 250 ms. A starved mock node really was that
slow, so the client rightly resent a write with its ID, or returned a retryable error under `WithoutRetries`. The tests assumed otherwise.

**Fix.** Every test with mock nodes runs under `testing/synctest`, over connections in memory. Its assertions and timeouts are unchanged, but time passes only
while all goroutines wait. The pool of timers belongs to a stream instead of the process, because a timer cannot pass between two virtual clocks. The benchmarks and
the scenario tests still use TCP and the real clock.

With 32 threads, the race detector then crashed in about 1 run of 30. The runtime's `timer.unlockAndRun` gives all timers of a bubble one race context, also when
several goroutines run expired ones at once. It cannot be preempted, so these tests set `GOMAXPROCS` to 1.

**Test.** The client's own tests, in the same six processes.

**Cost.** None. The package's tests take 2 s instead of 31 s.

## control-membership-not-learned

**Running clients never learned that the control nodes were replaced.**

Found by a model-run test of replication.

### How it showed

After all three control nodes were replaced, a running client, and a new one with a data follower as its endpoint, found no new partition.

### Cause

A client learned the control membership only from control calls. Of the data nodes, only the polled leaders learned it.

### Fix

When control calls fail or stall, the client asks up to 8 random data nodes that it knows, once per second, and adopts the route that leads to a
serving control leader. A search for a partition also records the data groups that it meets.

A client that knows no data group first asks its endpoints for theirs. A node that redirects a control call also refreshes its own list through
its forwarding client, at most every 2 s.

### Test

`TestClientFindsReplacedControlGroupThroughDataNodes` in client, and `TestUnpolledNodeLearnsTheControlMembershipForItsRedirects` in
internal/server/node.

### Cost

Up to 8 small calls per second and client while its control calls fail.

## corrected-fence-reported-as-final

**A valid fenced batch returned ErrInvalid.**

Found by a model-run test of the client.

### How it showed

`FencedWriter.Batch` returned `ErrInvalid` if its context ended just after a change of the fence. Rarely it ended before its deadline.

### Cause

The client adopted the new fence, but kept the final refusal as the call's last outcome.

### Fix

`adoptCorrection` replaces that refusal by a retryable one before it is recorded, and the next attempt goes to the same node.

### Test

`TestCorrectedFenceIsNeverAFinalRefusal` in client. The reproduction on real nodes now writes one batch first, because a writer's first
batch advances the fence.

### Cost

None.

## discovery-selects-wrong-group

**Without the control group, a new client picked a random group.**

Found by a model-run test of the client.

### How it showed

With 12 groups and the control group down, 8 to 12 of 48 reads failed.

### Cause

The search took the first refusal with a route. A follower names its group whether or not that owns the partition, and sooner than the owner's leader
answers.

### Fix

`discoverLeader` treats every route as a hint, probes the nodes that it names, and returns only a node that has served the read.

### Test

`TestDiscoveryIgnoresFollowersOfOtherGroups` in client. On a real cluster, 0 of 48 reads now fail.

### Cost

A search finds nothing while the owner has no leader, and is repeated.

## endpoint-alias-abandons-calls

**A slow call was abandoned for another address of the same node.**

Found by a model-run test of the client.

### How it showed

With `--endpoints localhost:...` and peers at 127.0.0.1, no control call of over 0.1 s succeeded.

### Cause

An attempt was superseded once any other address answered a probe as the leader. The same rule made two followers that serve for a lagging leader
abandon each other's calls, and abandoned a relayed call whenever its leader answered.

### Fix

An attempt is superseded only if its own leader has also refused or ignored probes since 50 ms before the other node's was sent. A relayed attempt is
judged by the relay's leader. Only a member's answer names a new leader.

Comparing node IDs was rejected: a served probe carries none, and that leaves the case of two followers.

### Test

`TestSlowCallCompletesAtLeaderWithTwoAddresses` and `TestSlowCallCompletesWhileTwoFollowersServe` in client.

### Cost

A call that is sent to a leader which has already been replaced leaves it after 150 ms instead of 100.

## large-write-always-stale

**A large write never succeeded in a busy partition.**

Found by a model-run test of the client.

### How it showed

A value of 16 MB over 10 Mbit/s, beside 8,000 writes/s, was uploaded five times and then timed out.

### Cause

A first attempt is refused if its position is 65,536 writes old on arrival. Every upload took that long.

### Fix

After the second such refusal, and only if no attempt can have applied, the client sends the write without an ID. It never resends that attempt after
an unknown outcome. Clearing `is_first_attempt` instead would only raise the limit to between 131,072 and 262,144 writes.

### Test

`TestWriteThatIsAlwaysStaleIsSentOnceWithoutAnID` in client.

### Cost

Such a write is uploaded three times, and a lost leader during the last upload makes its outcome unknown.

## new-client-joins-other-cluster

**A new client joined the cluster of its first endpoint.**

Found by a model-labelled review of [call targets](../call-targets.md).

### How it showed

Without TLS or a cluster ID, a client whose first endpoint had been reused by another cluster wrote to that cluster, although its other endpoints were
right.

### Cause

The client adopted the first cluster ID that it heard.

### Fix

Before it adopts an ID, the client asks its first 8 endpoints for theirs. If two differ, the call fails with `ErrInvalid` and names both. A majority
vote was rejected, because most of the addresses may be the reused ones.

No fix is possible if every endpoint that answers belongs to the other cluster. The client's inputs, its endpoints and their answers, are then exactly
those of a user who means that cluster, and whom it must serve. Only more input tells the two apart: `WithClusterID`, `--cluster-id` or a certificate.

So the client now requires that input: without TLS, it adopts an ID only from a connection whose remote address is loopback, and `cluster init`
writes the ID into `env.sh`. Checking the endpoint's text instead was rejected, because a name can resolve to loopback. The refusal names the cluster
that answered, so that the user can check it.

### Test

`TestNewClientRefusesEndpointsOfTwoClusters` in client.

### Cost

A new client without TLS or a cluster ID opens up to 8 more connections, and waits 0.5 s if one of those endpoints is silent. One reused endpoint
stops such clients until it is corrected.

## recreated-partition-ignores-redirect

**A client ignored the redirect of a partition that was created again.**

Found by a model-run test of the control group.

### How it showed

After a drop, a creation in the same group and a move, a client could not reach the partition while the control group was down.

### Cause

A creation starts at epoch 1 again, so the redirect's epoch was not above the cached one. Only the directory could correct that.

### Fix

A lookup that gets no answer from the directory also searches from the cached group, and follows its redirects whatever their epoch. The group that
serves the probe becomes the route.

### Test

`TestRedirectOfRecreatedPartitionIsFollowedWithoutControlGroup` in client.

### Cost

Such a redirect takes up to about 1.3 s.

## recreated-partition-write-unknown

**The first write to a partition that was created again had an unknown outcome.**

Found by a model-run check of recorded requests.

### How it showed

A client wrote, the partition was dropped and created, and the client wrote again, all within 0.5 s. One lost attempt then ended the call with
`ErrOutcomeUnknown`. Without a lost attempt, 400 such rounds passed.

### Cause

The write's ID had the cached position of the dropped partition. Only a first attempt can correct that.

### Attempts

A client's own `CreatePartition` or `DropPartition` expires the position, which does not help after another client's. The writer cannot take a new
ID either: it cannot tell this from a drop during its call, after which a second application would be wrong. Comparing the partition's age with the
call's would make an answer depend on a clock, and a read before every write would double the calls.

### Fix

The cached position is a lease. It lasts for 0.5 s from the start of the request that returned it, and the control group creates no partition for that
long after the drop of its name, or after a change of its leader. A wrong clock can cause only an unknown outcome.

### Test

`control.TestNameIsReusedOnlyAfterCachedWritePositionsExpire`, `client.TestLostAttemptJustAfterAnotherClientsCreationIsRepeated` and
`client.TestWriteAfterACreationReadsTheNewPartitionsPosition`. The reproduction on real nodes required a drop and a creation within 0.4 s. Its copy
omits that condition, and makes them with another client.

### Cost

Such a creation takes up to 0.5 s longer. While writes take over 0.5 s, each is preceded by one small read.

## repeated-fenced-batch-refused

**A fenced batch that had applied was refused when it was repeated.**

Found by a model-run test of the client.

### How it showed

A plain gRPC client repeated a batch with its write ID after a move, and got `REASON_INVALID` although the first attempt had applied.

### Cause

The catalog checks the fence before the store looks the ID up.

### Fix

After that refusal, the node proposes a write with `is_result_lookup`, which returns the kept result and otherwise leaves the ID unused. Passing the
refused batch itself to the store was rejected: the catalog would have to tell every consumer of the log not to apply it.

### Test

`TestRepeatedBatchReturnsItsResultAfterTheFenceHasChanged` in internal/testing/scenario.

### Cost

One small log entry for each batch with an ID and a stale fence. The log has a new field.

## reused-address-traps-client

**A client lost a group after another group reused its leader's address.**

Found by a model-run test of the client.

### How it showed

After two `node replace` commands, every call of a running client or a forwarding node failed with "this group does not own partition".

### Cause

Another group's `REASON_NOT_LEADER` changed the partition's route. The lookup restored the route, but the group still preferred the former address.

### Fix

Another group's refusal, and a redirect that is not followed, only demote that address. A group stops preferring an address that is not among its
nodes.

### Test

`TestCallLeavesAnAddressThatAnotherGroupReuses` in client.

### Cost

None.

## shared-writer-reuses-abandoned-fence

**A shared writer's abandoned batch overwrote its own later batch.**

Found by a model-run test of the store.

**Symptom.** After a move under concurrent batches, a batch of `NewSharedFencedWriter` ended with `ErrOutcomeUnknown`, and applied
after the same writer's next, acknowledged batch.

**Cause.** Late refusals of the former fence left the writer's `hold_ms` above 0. A node answers a shared request for a hold with
its current fence, which the abandoned batch carried.

**Fix.** After it has given a batch up, a shared writer asks for no hold until it has advanced the fence once.

**Test.** `client.TestSharedWriterNeverReusesTheFenceOfItsAbandonedBatch`.

**Cost.** The other shared writers repeat their batches in flight once.

## silent-former-owner

**A silent former owner blocked calls for 20 s.**

Found by a model-run test of the client.

### How it showed

A client was idle during a move, and the source then lost power. Its next calls waited for the keepalive.

### Cause

A stalled attempt probed only its cached group. Lookups started only between attempts.

### Fix

A stalled attempt starts a lookup once its node has served no probe for the stall timeout. A changed route supersedes it.

### Test

`TestStalledCallLeavesSilentFormerOwner` in client. On a real cluster the read took 349 ms in one run.

### Cost

At most one lookup per second for each partition with a stalled call.

## slow-link-taken-for-stall

**The client took a slow link for a stalled connection.**

Found by a model-run test of the client.

### How it showed

An import of 12 MB failed over a healthy link of 8 Mbit/s. An export moved four times its size.

### Cause

A health check waits behind the connection's data, and its age alone decided that the connection had stalled. Each large call was abandoned and sent
again.

### Fix

A connection has stalled only while it receives nothing, and the peer acknowledges none of the bytes that precede the check. Later bytes do not count,
because a paused node's kernel acknowledges them. The allowance of 1 s per MiB of the request now runs from the last progress. Outside Linux, or with
a dialer that hides the socket, completed writes stand in for acknowledgments.

That was not enough at 2 Mbit/s, where an import's 16 batches waited for each other until their retry timeout. A longer allowance for a
connection with a backlog did not help, in three runs. `import` now starts with one batch in flight, and adds one only after a batch that took under 3 s.
It then finished at 1, 2, 4 and 8 Mbit/s, and uploaded 12.6 to 15.0 MB (`TestImportAdaptsItsBatchesInFlightToTheLink` in internal/cli).

### Test

`TestSlowLinkDoesNotRestartALargeResponse`, `TestConnectionStallsOnlyWithoutProgress` and `TestSocketProgressCountsOnlyBytesThatPrecedeACheck` in client. In one run, the import took 17.4 s and
uploaded 16.2 MB.

### Cost

Three atomic additions for each pair of socket calls, and one `getsockopt` per 10 ms while a check is unanswered. gRPC does not pool the read buffer
of a wrapped socket, so each plaintext connection keeps one.

## unreachable-timeout-ignores-lookups

**Commands failed at 7 s although their endpoints answered.**

Found by a model-run test of the client.

### How it showed

`put --retry-timeout 60s` failed after 7.3 s while its group restarted. With the first name server down, every data command did.

### Cause

A successful lookup did not count as an answer. With the name server down, two name lookups of 5 s also used up the retry timeout of 10 s.

### Fix

The client keeps the times of its first and latest answer from any node, lookups and probes included. The unreachable timeout runs from the latest.
The retry timeout omits the time before the first.

A client whose only endpoint is in a third group needs three name lookups in a row, and so a retry timeout above 10 s, while the name server is down.

### Test

`TestAnsweredLookupsPostponeTheUnreachableTimeout` and `TestRetryTimeoutOmitsTheClientsFirstConnection` in client.

### Cost

A new client's first calls can retry for up to twice the retry timeout.

## unreachable-timeout-never-expires

**The unreachable timeout never expired after one answer.**

Found by a model-run test of the client.

### How it showed

With a timeout of 1 s, a call that had got one redirect was still running 20 s after every node had stopped.

### Cause

The call kept a flag instead of the time of the latest answer, and checked it only between rounds.

### Fix

The timeout runs from the latest answer, and is checked after each attempt. It also ends an attempt whose connection has made no progress for as long.

### Test

`TestUnreachableTimeoutExpiresAfterAnAnswer` in client.

### Cost

A write that the timeout interrupts has an unknown outcome.

## write-resent-to-first-release

**The client resent writes to nodes that ignore write IDs.**

Found by a model-run test of the control group.

### How it showed

Against nodes of the first release, `PutIfAbsent` of a new key returned false 8 times in 3 leader kills, because the write applied twice.

### Cause

The client detects such a node by its refusal of `GetWritePosition`, and skips that call while it has a recent position. It took the 0 in an old
node's write response for one. A write with the caller's own ID never made the check.

### Fix

Only the response to `GetWritePosition`, or to a write that had an ID, sets the position. A write with the caller's ID makes the same check.

### Test

`TestLaterWriteToAnEarlierReleaseIsNotResent` in client.

### Cost

A write with the caller's ID, forwarded ones included, now also makes one small read after 0.5 s without a write.

## write-results-deleted-before-replacement

**A replica deleted its write results before it had others.**

Found by a model-run test of the store.

**Symptom.** Two replicas had one flipped bit each, in different blocks of their write results, and the third was down. One stayed under repair, and a
repeated write then stopped the partition. With the third running and damaged too, every result was evicted.

**Cause.** A replica deleted all its results, and began a repair, if any peer reported no damage. That peer had only not read its block yet.

**Fix.** A replica always first collects its results from every copy, verifies them and replaces them atomically. If that fails, as when its peers
have evicted results that it still has, it deletes them only for a peer that has just exported all of its own.

Two more faults showed then:

- The collection failed if a peer was at a later log index, because its further results changed the checksum. They are now left out.
- The reproduction still failed, because its second bit was in the block of the store's state. A store that cannot be opened is superseded, and
  supplied only records. It now supplies write results too. One that has also lost both manifests does not.

**Tests.** `scenario.TestReplicaKeepsItsIntactWriteResultsBesideAPeerWithUndetectedDamage` and `scenario.TestStoreThatCannotBeOpenedSuppliesWriteResults`
failed before. My first version of the former passed without the fix, because both replicas found their damage at their start. Both variants of the
reproduction passed in one run each.

A model-run test of this fix found three gaps:

| Gap | Fix | Test |
| --- | --- | --- |
| An outdated peer, in the moment before its own repair, exported all of its results. It had none of the deleted ones. | The peer must have applied the replica's index. One that is behind also delays the eviction. | `scrub.TestOutdatedPeerJustifiesNeitherADiscardNorAnEvictionOfWriteResults` |
| A peer under repair was not asked, so the leader evicted results that it had intact. | An export that omits damage needs no log index, and every peer is asked. | `scenario.TestReplicaUnderRepairSuppliesWriteResults` |
| Any failed export, also a timeout, counted as a lack of results, and permitted the eviction. | The peer must report damage too. | `scrub.TestFailedExportJustifiesAnEvictionOnlyIfItsPeerIsDamaged` |

**Cost.** None in formats or the protocol. A replica with damaged results now keeps serving during their restore.
