# Bug notes: connections, roles and certificates

Each note describes the code of its time. Comments refer to a note by its heading.

## health-watches-lock-out-admin

**Idle health streams locked out the admin.**

Found by a model-run test of the store.

**Symptom.** About 7,200 idle `Health/Watch` streams of the client role made a control node refuse every admin call and lookup.

**Cause.** A stream kept its request's reservation for its whole life, in the budget that all roles and all services but KV
shared. Unfinished calls of the monitor role filled the same budget.

**Fix.** A stream holds no reservation between messages, and watches have a count of their own. Each role has its own quarter of
that budget.

**Tests.** `TestHealthWatchesBlockNoOtherCall` and `TestUnfinishedCallsOfMonitorDoNotLockOutAdmin`.

**Cost.** With TLS, one role has at most 896 control calls in progress on a node of 1 GiB. Further ones get a retryable refusal.

## http-connection-outlives-certificate

**An HTTP connection outlived its certificate.**

Found by a model-run test of the store.

**Symptom.** After a CA replacement, a scraper with renewed files got status 403 for as long as it reused its connection.

**Cause.** A connection keeps the certificate of its handshake, and the refusal left it open.

**Fix.** Status 403 closes the connection.

**Test.** `TestScraperReconnectsWithItsRenewedCertificate`.

**Cost.** One scrape fails.

## monitor-role-cannot-fail-over

**The monitor role could not find a new control leader.**

Found by a model-run test of reports.

### How it showed

`move wait` with a monitor certificate stayed at a paused leader for 18 s, and `status` used no relay.

### Cause

The probe of the control group was `Directory/Lookup`, which that role may not call.

### Fix

A client with that role probes with `Admin/GetPartition`.

### Test

`TestMonitorRoleFindsTheNewControlLeader` in client.

### Cost

None.

## only-connection-stalls

**One stalled connection stopped a node's forwarding for 20 s.**

Found by a model-run test of the client.

### How it showed

With a node's connection to the leader black-holed, the calls that it forwarded failed for 20 s, although new connections worked.

### Cause

A call left a connection only for another open one. The forwarding client has one, and any client can lose all of its own at once.

### Fix

Each node has a spare connection, which is dialed while all others have stalled or failed, and closes when idle. A second permanent connection would
double those of a cluster, and not help when both stall.

### Test

`TestCallLeavesTheOnlyConnectionOnceItStalls` in client. On a real cluster the gap was 287 ms in one run.

### Cost

Calls on the spare are unary, until the keepalive has replaced the stalled connection.

## padded-admin-action-is-not-logged

**A padded admin action left no audit line.**

Found by a model-run test of the store.

**Symptom.** A reverse move with 200 kB in its ignored `partition` field took effect, and the log had only a note of a dropped
line.

**Cause.** The line held the whole request, and the log's buffer drops what exceeds 1 MiB.

**Fix.** An admin request is limited to 8 KiB, so its line fits. Cutting the line was rejected, because padding would then hide
the fields after it.

**Test.** `TestLargeMetadataAndControlRequestsAreRefused/admin_action`.

**Cost.** None for a valid request.

## peer-marker-evicts-clients

**Connections with the peer marker locked out clients.**

Found by a model-run test of the store.

**Symptom.** 300 connections a second that sent only the peer marker made every `status` over a link of 20 ms fail its handshake.

**Cause.** At the descriptor limit any unmarked pending connection was closed before any marked one, and the marker precedes
authentication.

**Fix.** The oldest connection of the more numerous kind is closed, so each kind keeps half of the pending descriptors. A minimum
age for unmarked connections was rejected: many new unmarked ones would then evict the handshakes of peers.

**Test.** `TestPendingConnectionsEvictOnlyTheirOwnKind`.

**Cost.** None. A caller that opens half of the limit within one handshake can still evict connections of its own kind; only a
firewall can stop that.

## relay-without-leader

**A relayed call stayed at a follower that had lost the leader.**

Found by a model-labelled review of the client.

### How it showed

Against mock nodes, such a call waited until its deadline although the other follower could forward it.

### Cause

The client's connection to the follower worked, and no other evidence was collected.

### Fix

A stalled relayed attempt sends forwarded probes through its follower. It leaves once those go unserved while another relay, or the leader itself,
serves one.

### Test

`TestCallLeavesARelayThatHasLostTheLeader` in client.

### Cost

One forwarded probe at a time for each relay with a slow call.

## reload-accepts-wrong-host

**A running node loaded another host's certificate.**

Found by a model-run test of the store.

**Symptom.** After another node's files were copied to a leader, no new client could reach its group, and the node could not have
restarted.

**Cause.** Only the start checked the host and server authentication.

**Fix.** Every reload makes that check. A node that reopens its replica also keeps its loaded certificates; it read the files
again, and exited if they were invalid.

**Test.** `TestCertificateOfAnotherHostIsNotLoaded`.

**Cost.** None.
