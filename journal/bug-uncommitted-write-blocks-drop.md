# A write in flight blocked the drop that would free full disks

**Found by** a model-run test of disk faults.

**Symptom.** All three disks of a group filled within half a second, under writes. Nothing committed afterwards, not even `partition drop`.

**Cause.** The leader had accepted a write before it learned that its followers were full. They append no data, and every later entry waited behind that one. All three reported a
full disk, so none counted as a better leader.

**Fix.** A follower that has dropped an append for lack of space rejects its leader once that applies nothing for 1 s. If a majority does, it elects another, whose first entry replaces
the uncommitted writes. Letting followers append a few more bytes was rejected: it fails for large batches, and a failed write to the log ends the process.

This needs a majority without the leader. If one node is down as well, the operator must free 40 MiB on the follower.

**Test.** `scenario.TestUncommittedWriteBlocksNoDropOnFullDisks`. **Cost.** One election.

**Open.** `replica.TestKnownIssueUncommittedWriteBlocksADropOnFullDisksWhileANodeIsDown` shows the remaining case at the follower.
