# Leaders lost without a fault, and a store that cannot close

Both were **found by** a model-run review of this journal, and tried again on real processes. No code changed.

**Leaders lost without a fault.** `bench traffic` ran for 60 s with six nodes and its client on four cores, at a load average of 30 to 55: once at 6,000 requests/s, and twice with 360,000 offered,
of which 30,000 succeeded. No group changed its term, and every history was linearizable. No move ran. catch-up.md has the two causes that were found earlier. A machine that stalls for an election
timeout cannot be told from a paused one.

**A store in a write stall.** With its directory detached, a store still cannot close, so its node exits as in a crash. That loses nothing
(`TestLeaderInWriteStallHandsOverAndExitsOnOneSignal`). Two worse outcomes were tried, and neither occurred:

- After the drop of the stalled partition, its node created, led and deleted another. Only the stalled store's own directory stayed.
- A stall on a full disk could keep a drop from freeing that disk. In two runs with 44 MiB free, the follower did not stall, and the drop deleted its store. In the run that filled the disk, it stopped
  appending first.

A failed sync still ends the process, by design: the kernel may have discarded the pages, so a later success would prove nothing.

**A learner across an upgrade.** The records of bfa0e97 do not mark learners. A group that announced one, and was lost before its first poll after the upgrade, did not form again from
its three voters. It did from the four nodes that `status` and the log name, and `node remove` then worked. Nothing can tell which of the four voted, so only the manual changed.
