# A move waits for a destination leader whose library port is blocked

Found by a model-run test of the store. It is open, and no fix was attempted.

**Symptom.** In `examples/embedded`, a move made no progress for 45 s while the library's port of the destination's leader was blocked and its Raft port worked.
It completed once the port was open again.

**Cause.** The mover asks a follower to take over from a leader that it cannot reach. Only the leader can hand over, so the follower forwards that request, to the same blocked port.
Raft sees a healthy leader, and elects no other. A `bulkmover` node has one port for both.

**A possible fix.** The leader's resolver calls the source every 5 s. The answer could say that the mover cannot reach that leader, which would then hand over. That changes the peer protocol.

**Test.** `simulation.TestKnownIssueMoveWaitsForADestinationLeaderThatReceivesNoCall`.
