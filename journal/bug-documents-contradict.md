# The documents contradicted each other

Found by a model-run review of the documents and the API's comments.

**Cause.** A behavior was described in several places, and a change updated only one.

**Fix.** Each statement was compared with the code, and corrected:

| A document said | The code does |
| --- | --- |
| A move's data never enters the Raft log. | Change batches of up to 256 KiB do. |
| The source's leader exports no chunks. | It does while a follower is down or slow. |
| `--max-rate` holds for every byte. | It does not hold during the cutover. |
| A cutover's wait of 10 s outlasts any change of leader. | A new leader of the source restarts it. |
| `pause_allowance_ms` is 0 while the destination can receive. | It is also set if `--max-rate` is below the write rate. |
| An aborted move's copy is always deleted. | It is kept while the source is lost. |
| A reverse move needs the kept copy. | Within `--keep-source`, it copies in full without one. |
| Only the control leader accepts admin calls. | Any node forwards them, unless the caller asks for a redirect. |
| A refusal proves that a write did not apply. | It covers only its own attempt. |
| Before the deadline, only a drop or an old write ID leaves an outcome unknown. | The end of the retry limit does too. |
| A named leader stays until it stalls, fails or restarts. | It also hands over if it gets three times slower, or blocks a move. |
| Only the monitor and admin roles read the HTTP pages. | The node role does too. |
| Without the control group, no new client works. | One with an endpoint in the partition's group does. |
| `current` has one meaning. | The API's field includes incoming partitions. The health of that name does not. |

The latency figures are now all in docs/performance.md, which also has a request rate. A ratio of 2.4 for moves of 8 s was removed, because a search of
the journal found no such run. The README no longer lists a large hot set as a miss: that run's destination stayed within 2x.

**Not errors of the documents.** The write gap can exceed 2 s beyond [one failed node](../docs/guarantees.md#3-no-write-is-lost), and a move whose changes
cannot be sent aborts once they overflow the change index. The pages that state those promises now link to these conditions. Slow disks had been excluded
from the promise of 2x; they are [a miss of it](bug-move-exceeds-latency-limit.md).

**Test.** None; no behavior changed.
