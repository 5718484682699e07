# A slow call was abandoned for another address of the same node

Found by a model-run test of the client.

## How it showed

With `--endpoints localhost:...` and peers at 127.0.0.1, no control call of over 0.1 s succeeded.

## Cause

An attempt was superseded once any other address answered a probe as the leader. The same rule made two followers that serve for a lagging leader
abandon each other's calls, and abandoned a relayed call whenever its leader answered.

## Fix

An attempt is superseded only if its own leader has also refused or ignored probes since 50 ms before the other node's was sent. A relayed attempt is
judged by the relay's leader. Only a member's answer names a new leader.

Comparing node IDs was rejected: a served probe carries none, and that leaves the case of two followers.

## Test

`TestSlowCallCompletesAtLeaderWithTwoAddresses` and `TestSlowCallCompletesWhileTwoFollowersServe` in client.

## Cost

A call that is sent to a leader which has already been replaced leaves it after 150 ms instead of 100.
