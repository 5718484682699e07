# The client's tests failed on a loaded machine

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
