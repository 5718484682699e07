# Repairing from an outdated copy

**Problem.** Two replicas lost their stores and kept their logs. The third returned from a backup that lacked one write, which those logs held. It joined
again with a catalog snapshot past its store, so it needed a repair too, and reported no state. All three waited for each other without limit. A model-run
test found this. Copying the third's files to a voter by hand, and starting it, made the partition readable in 0.4 s.

**Invariant.** A store that is exact at an index, together with a log that continues from that index, is a complete copy. The store therefore exports, the
log's replica can go back to that index, and no log is truncated while a store depends on it.

## Options

| Option | Verdict |
| --- | --- |
| Download the outdated store's files, and open them as at a restart | Not built. It is a second transfer, with its own pacing, resumption and verification, and every host of the library would have to supply it. |
| Let the outdated replica fetch the commands from a peer's log | Not built. It needs a new call, and the catalog's verdict on each command, which that replica has skipped. |
| The ordinary repair, with the outdated copy as its exporter | Chosen. The copy's index is fixed, so one empty change batch ends the repair and brings the write results. The digest is compared as always. It adds two fields to reports, and nothing that is stored. |

## What the first plan missed

- **The queue is shorter than the log.** Choosing another exporter suffices only just after a start. A store that is lost at run time has applied its
  commands, and a repair's queue is emptied once the log passes its cap. Reading the log again would need the catalog's verdicts, so each machine lists the
  index and size of its removed commands instead (move/storemachine/replay.go): about 3 bytes each, until the log is truncated, and 16 MiB at most.
- **Three rules let the needed log go.** A member without commands of a store counted as holding it, so the outdated node and one voter made a majority. An
  idle store was exempt. A replica followed any peer's truncation. `catalog.ListLogDependentStores` now overrides all three. The cost: while a partition is
  under repair on every live member, the log grows to its raised cap, and the group then refuses writes until a copy returns or the partition is dropped.
- **A replacement can be older than the store that it supersedes.** That store is now kept until the replacement has replayed the log.
- **A partial repair can have newer data than the outdated copy.** It starts over, after the usual 20 s if a peer is down.

## Limits

- The log names a move's files, and does not contain them. If they are gone from every staging area, a replay stops there, and an open move aborts.
- A copy whose own repair has begun matches no index, and a disputed one may be wrong. Neither is used.
- An excluded node exports nothing. It does not join while the group has a store that is current nowhere and absent from its disk, because its real disk may only
  be unmounted. Its other stores then wait until that partition is dropped, which the leader's log says.
