# A returning follower stalled its leader

**Found by** a model-run test of the consensus layer.

**Symptom.** With disk reads of 2 to 5 ms, a follower that had missed 100 MiB stopped its group for 24 to 30 s, with 17 to 67 elections.

**Cause.** One acknowledgement made the Raft loop read 16 MiB, in 512 reads, and it sent no heartbeat meanwhile. Each successor did the same.

**Fix.** `backlogReader` reads applied entries in the background, and gives raft an empty result until then, which `maybeSendAppend` accepts. Adjacent spans now share a read of up to
1 MiB. Committed entries that have left the cache before they are applied are still read in the loop, with up to 32 times fewer reads.

**Tests.** `TestFollowerBacklogIsReadOutsideTheRaftLoop`, `TestUncachedEntriesShareReads`. In one run of the original case, the longest write gap was 89 ms, with no election.

**Cost.** A leader holds up to four chunks of 4 MiB.
