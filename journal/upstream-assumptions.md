# Assumptions about raft, Pebble and gRPC

The storage and transport code was read against etcd raft 3.7.0, Pebble 2.1.7 and grpc-go 1.85.0 by a model that had not written it.
Another then read the changes from `70fddac` to `8dd7360`. Repeat this when one of them is upgraded.

## Wrong, and fixed

Except in the last row, each row's first test was seen to fail before its fix.

| Assumption | Upstream | Effect | Fix and tests |
| --- | --- | --- | --- |
| ReadIndex waits for a commit in the leader's term. | raft `stepLeader` answers a single voter before that check. | **A stale read.** The commit index is not synced, so after a crash a group with one voter could miss acknowledged writes during one log sync. | A read also waits for an applied entry of the current term. `replica.TestRestartedSingleVoterReadsItsWholeLog` |
| A small snapshot can be reported as finished when it is queued. | In `StateProbe`, `stepLeader` takes any new acknowledgement as the index to resume from, which is truncated. | 10 delayed acknowledgements caused 10 snapshots. | The follower stays in `StateSnapshot` until it answers, the send fails or two election timeouts pass. `replica.TestDelayedAcknowledgementsCauseOneSnapshot` |
| A probe is sent once per heartbeat interval. | Every `MsgHeartbeatResp` clears `MsgAppFlowPaused`, and `sendMsgReadIndexResponse` sends a heartbeat per read round. | 100 responses caused 100 probes, each of up to 1 MiB. | Responses of a probed follower wait for the next tick, as does a read that needs that follower. `replica.TestReadRoundsRepeatProbeOncePerTick` |
| `MaxInflightBytes` bounds a follower's append queue. | `Progress.BecomeProbe` resets the window after each snapshot. | 200 snapshots and probes queued 200 MiB behind a stalled disk. | The follower drops them above 64 MiB. `replica.TestStalledFollowerBoundsItsAppendQueue` |
| `MaxSizePerMsg` bounds every message. | `stepFollower` forwards a `MsgProp` whole. | Up to 128 MiB in one message; the transport's limit is 40 MiB. | Proposals are split at 1 MiB. `replica.TestForwardedProposalsFitInMessages` |
| A flush ends. | Pebble's `DB.flush` retries without limit; `AsyncFlush` and `maybeInduceWriteStall` cannot be cancelled. | Truncation stopped: 76 MB of log with a cap of 8.4 MB. | See below. `scenario.TestFollowerThatCannotFlushBoundsItsLogAndIsRepaired`, `replica.TestLogOfReplicaThatCannotFlushIsBounded`, `replica.TestLeaderThatCannotFlushFindsSuccessor` |
| The same | The same | Free space was not measured while a flush or a paced deletion blocked. | A separate worker. `replica.TestFullDiskIsDetectedWhileMaintenanceBlocks` |
| An unreadable table is a corruption error. | `block.Reader.doRead` returns EIO unmarked. | Reads of a bad sector failed forever, with no repair. | EIO from a read is damage. `partition.TestOnlyUnreadableTableIsDamage` |
| A status keeps its details. | gRPC's `writeStatus` omits them if the message is not UTF-8, and resets the stream above the client's header limit. | A refusal that quoted a long key was an unknown outcome for a client limited to 8 KiB. | Messages are valid UTF-8 of at most 1 KiB. `transport.TestRefusalWithAnyMessageReachesTheClient` |
| A cutover's file can have its own window at no cost. | gRPC fixes the window at the dial, and `NewClient` dials on the first call. | With a 20 ms round trip, the last change batch's file waited for a new connection during the freeze. | It reuses the latest connection to its exporter. `transport.TestCutoverFileDoesNotDial` |
| A request that cannot be encoded opens no stream. | `invoke` opens the stream before `SendMsg`. | A request ID that is not UTF-8 gave an unknown outcome. Black-box testing found this one. | The client encodes an admin request first. `cli.TestUnencodableRequestHasKnownOutcome` |

### The log of a replica that cannot flush

Only the third option was built.

1. Drop the leader's entries at the cap. If the other follower then fails, nothing commits, not even a new leader's first entry, so reads stop too.
2. Drop only entries that are committed already. The follower then cannot catch up when the group needs it again.
3. Past the cap, truncate wherever a peer has, without the local flush. That peer has seen a durable majority. The result equals a
   received snapshot: after a crash the store is behind the log, and is repaired.

The flush also runs beside the truncation now, and a leader hands over once its flush is 20 s late and another voter's is complete. The
peak log in the process test is 11.6 to 13.7 MB (6 runs). The excess over the cap arrives before a peer's truncation is reported.

That handover needs a checkpoint on the leader and a later one on a follower, which can take two checkpoint intervals. A leader in a
write stall served nothing of its partition for the 90 s that `scenario.TestLeaderInWriteStallHandsOverAndExitsOnOneSignal` waited. A
leader therefore also hands over when an owned store leaves a command unapplied for 5 to 10 s and another voter has applied it.

## Confirmed by reading

| Assumption | Upstream |
| --- | --- |
| Votes and acknowledgements, the leader's own too, are sent after the write. | raft `send`, `newStorageAppendMsg` |
| A storage message has the whole hard state or none of it. | `newStorageAppendMsg` |
| Only locally durable entries are applied, and none while a snapshot is pending. | `maxAppliableIndex`, `nextCommittedEnts` |
| A concurrent truncation is safe up to the applied index. `ErrCompacted` must not be wrapped; any other error panics. | `raftLog.slice`, `maybeSendAppend` |
| A snapshot must list its receiver. | `raft.restore` |
| A proposal that `Step` refuses was not appended. A second configuration change silently becomes an empty entry. | `stepLeader` |
| A replica with an unapplied configuration change does not campaign. | `hup` |
| A later heartbeat response confirms every earlier read. | `readOnly.recvAck` |
| A repeated request for the same new leader does not extend a transfer. | `stepLeader` |
| A flush is reported only after its manifest update. | Pebble `flush1` |
| `DisableWAL` writes no record, and `Close` does not flush. | `commitWrite`, `DB.Close` |
| `Open` makes the store's directory durable. | `prepareAndOpenDirs` |
| `Ingest` syncs the directory after it links its inputs, removes them on success, and waits for an overlapping flush without its error. | `DB.ingest` |
| A table is synced before it is closed, so `outputFile` may buffer. `SyncTo` gives no durability. | `fileBufferedWritable.Finish`, `linuxFile.SyncTo` |
| `Preallocate` keeps the file's size. | `linuxFile.Preallocate` |
| Each read of a local table is one block with its trailer, or the footer. | `block.Reader.doRead`, `readFooter`, `vfsReadHandle.ReadAt` |
| An excise with `looseExciseBounds` reads no table. No other call cuts one while `IngestSplit` and `EnableDeleteOnlyCompactionExcises` are off and no ingest is a flushable. | The callers of `DB.exciseTable` |
| A damaged manifest can open as an earlier state. The catalog's last index then causes a repair. | `versionSet.load` |
| The compaction limiter may call Pebble with its own mutex held. | `GetAllowedWithoutPermission` reads only atomics. |
| A store's urgency is from 0 to 6 before its first compaction, and during a manual one too. | `getCompactionConcurrency`, `GetAllowedWithoutPermission`, `Open` |
| A read with a `BufferPool` verifies checksums and reports corruption. A failed scan frees every buffer, or else `Release` would panic: 330 scans that met EIO and 213 that met a changed byte all marked their store as damaged. | `block.Reader.Read`, `doRead` |
| A view is consistent. An iterator takes its tables before its sequence number, so it could miss a concurrent ingest; exports take a snapshot first, and serving stores ingest nothing. | `DB.newIter` |
| gRPC repeats only a call that the server did not process. | `csAttempt.shouldRetry` |
| A unary call whose `grpc.Peer` option is unset was never sent. | `clientStream.finish` |
| A file frame's buffers outlive `Unmarshal`. | `mem.Reader.Reset` |
| `Stop` waits for the handlers, so the stores close after them. | `Server.stop` |

## The update to grpc-go 1.86.0 and xxh3 1.2.1

raft and Pebble had no newer release. The libraries that only Pebble uses stay at the versions that it requires, since it is tested with those.
The changes to gRPC's `stream.go`, `server.go`, `clientconn.go`, `mem` and HTTP/2 transport were read:

| Change | Effect here |
| --- | --- |
| A stream's cancellation uses `context.AfterFunc`, not a goroutine. | None: `shouldRetry`, the `after` options in `finish`, `writeStatus` and `Server.stop` are unchanged. |
| A stream that the tap handle refuses has its context cancelled. | Such refusals no longer keep a timer until their deadline. |
| The default buffer pool drops buffers over 2 MiB. | None for nodes, which have their own pool. The Go client allocates for each larger message. |
| Queued frames are a linked list, and trailers wait behind it. | None: the order on the wire is the same. |

xxh3 has new assembly and a new `Hasher.Write`, and its hashes are stored. Versions 1.1.0 and 1.2.1 gave equal 64-bit and 128-bit results,
seeded and streamed in random pieces, for 20,000 inputs: every length to 6,000 bytes, and random ones to 256 KiB (amd64 only).

## Limits that remain

- [request-memory.md](request-memory.md) lists the memory of calls that is not bounded.
- A cutover still dials an exporter from which its receiver has downloaded no file for a minute.
- A store in a write stall cannot close, so its node exits 10 s after a signal or a fatal error, as in a crash.
- A failed manifest sync ends the process (`versionSet.UpdateVersionLocked`).
- The catalog must fit one 40 MiB message, and keeps a record for every partition name that its group has had.
