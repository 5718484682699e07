# A follower of the embedded example never caught up

Found by a model-run test of the example on one core.

## How it showed

`TestClusterConforms` timed out in one of three runs. After a snapshot, one follower stayed at index 1,503 while its group reached 66,000. It still
received heartbeats, and its leader's last 30 s of log had no error.

## Cause

hashicorp/raft pipelines appends over unbuffered channels. After a rejected append, the goroutine that takes the responses ends. If two more appends
are sent by then, the sender blocks for ever. The failed run left no stack dump, so this cause was inferred from its logs and the library's source,
and then reproduced by the test below.

## Fix

The transport has one call in flight, which turns the pipeline off.

## Test

`TestLeaderKeepsReplicatingAfterRejectedAppends` in examples/embedded/kv.

## Cost

An append waits for the response to the previous one. The effect on throughput was not measured.
