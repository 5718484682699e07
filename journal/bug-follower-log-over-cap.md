# A follower's log stayed over its cap after a catch-up

Found by one failure of `TestMoveSurvivesAnOutageBesideALaggingReplica`.

## How it showed

A restarted follower had caught up, and the group was idle. Its log stayed at 13.7 MB, against a cap of 8 MB, for the test's 90 s.

## Cause

This was read in the code; the failure was not reproduced on processes. A follower that receives its backlog between two steps of its truncator has one truncation point for all of it.
It can truncate only once a majority has flushed through that point. Its peers had flushed slightly earlier and truncated their own logs, so their next flush was two minutes away.
They flushed sooner only for the leader's log, or for the smallest log among their peers.

## Fix

A replica also flushes within a second while any live member's log is at its cap. The lower threshold of the leader's log was not used, because a slow follower would then make its peers flush every second.

## Test

`TestReplicaFlushesForAFollowerOverItsLogCap` fails without the fix.
