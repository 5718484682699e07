# Test packages run in parallel, under one bound for the machine

## The problem

`.ci/run` took 1,792 s on 32 cores. It ran 51 packages one at a time, then the example, then the race detector. The reason for `-p 1` was two tests,
which had [failed beside other packages](bugs/commands.md#slow-leader-tests-fail-under-steal-time). A third, the write gap of a cutover, has its limit only in a step of its own.
A search for measured durations found no other tight limit on the real clock; the client's tests, which had some, [use a virtual clock](bugs/client.md#client-tests-depend-on-load).

The scenarios mostly wait. With six clusters at once on four cores, all of them took 387 s and 976 s of CPU time: 0.45 cores for each cluster.
Their limit of six clusters left most of 32 cores idle.

## Options

| Option | Verdict |
| --- | --- |
| A build tag, and a second command for the tests that measure delays | One command would no longer run all tests, and nothing would bound the clusters of 32 packages. |
| `-p` and `-parallel` | Each bounds one process, so their product has to suit both 2 and 32 cores. |
| File locks (`internal/testing/testslot`) | Chosen. They also bound the separate commands of `.ci/run`, and a killed process frees its own. |
| An exclusive lock that takes precedence | It would idle the machine until the longest package ends. `flock` lets shared holders pass, so those tests run last, when nothing else is left. |

There is one slot for two cores, and one for each core on a machine of up to four. One caller of each process waits in the queue, so 30 waiting scenarios do not delay a package
of serial tests. CPU-bound packages hold several slots for their whole run. The wait counts towards `-timeout`, which is therefore 3 hours; `.ci/run` ends a step after 30 minutes on 32 cores.

**The disk.** Slots divide cores, and not the disk. The scenarios, which are about three quarters of all cluster time, keep their files on tmpfs if it has 2 GiB for each slot, and `TMPDIR` is not set.
A killed process keeps its page cache, so no check of theirs depends on a real sync. They do then skip preallocation, and the page cache is never cold. The write gap's step, `fault-test`, the command line's,
deployment's and benchmark's tests, and all unit tests stay on the disk. Sixteen scenarios on one disk were not tried.

**Not done.** No wait was shortened. `TestMovesUnderRandomFaults` waits up to 60 s for staged files to expire, but does so beside other tests. The example is another module, and cannot import `testslot`; `-parallel 4` bounds it.

## Results

The first run shared its 32 cores with other test runs, at up to 24% steal time. No test failed for load.

| Step | Seconds |
| --- | --- |
| Lint, `go vet` and compilation, with a partly filled build cache | 70 |
| The README's command | 533 |
| `-race` on `partition`, four tests at a time | 530 |
| `-race` on the other packages, of which `pacing` took 464 with two tests at a time | 525 |
| `-race` on the scenarios | 141 |

The two long packages now start before the lint, with six tests at a time, and the slow models of `pacing` run in parallel.

The second run, also beside other work, took **593 s** in all. The README's command took 530 s, and the write gap's step 19 s. `pacing` fell to 297 s under `-race`, but `partition`
stayed at 520 s, so its serial tests set that time. One subtest of `TestTheNextLeaderOfAPartitionHasAWarmCache` failed in that run. On two cores the README's command took 31 minutes.

That subtest also failed 2 of 14 runs on the disk and 2 of 14 on tmpfs, beside few other tests, so neither the load nor tmpfs is its cause.

The list of the slowest tests exposed one bug. A full follower deletes a dropped store, and a repair creates it again at once, every second. `TestFullFollowerDeletesADroppedPartition` passed only
when a poll fell between the two, which took 33, 34, 57 and over 90 s on tmpfs, and 14 and 28 s on the disk.
