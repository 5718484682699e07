# With package member, one cut link blocked a move

Found by a model-run test of the library.

## How it showed

While the source's leader could not reach the destination's, a move of one key stayed in its copy for 60 s.

## Cause

The mover asks a follower to forward its request for another leader. Package member neither sent nor honored that.

## Fix

A member sends a call's `UnreachableLeaderID`, and a follower of that node forwards the call once.

## Test

`TestFollowerForwardsACallOnlyToTheLeaderThatItsSenderCannotReach` in move/member.

## Cost

None.
