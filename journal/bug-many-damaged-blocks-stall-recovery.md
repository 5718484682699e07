# The recovery of thousands of damaged blocks did not end

Found by a model-run test of the store.

**Symptom.** Two replicas had 15,000 damaged blocks, which only the superseded store of the third had intact. The records were
still unreadable after 400 s, with 81% of the CPU time in `omitsTable`.

**Causes and fixes.** That function was only the first of several costs that grew with the square or the cube of the damage.

| Cause | Fix |
| --- | --- |
| Each scan searched the list of all damaged blocks for every table that it opened. | A sorted set for each table (`blockSet`) |
| `keyrange.Add` was quadratic, and was called once for each block. | It sorts and merges, and is called once. |
| A scan that began in a damaged block failed again in every later table of a damaged run. | It skips known damaged tables beyond its limit. |
| After each restored piece, the search for the next began at the first key, with about seven calls for each unreadable block. | It continues after the piece. |
| An export passed one damaged block. | It passes up to 256. |
| A reconstruction that a restore had interrupted waited four times its duration. | It begins again at the next request. |

One run each, with separate processes on four cores of a busy machine, and 255 MB of records of 17 KB, all damaged:

| Fixes | Readable after |
| --- | --- |
| The first | Not after 400 s |
| The first three | Not after 400 s |
| The first four | 388 s |
| All | 128 s |

**Tests.** `TestReconstructionWorkPerBlockIsBounded` failed before. `TestOneExportPassesConsecutiveDamagedBlocks`.

**Cost.** An export that begins in a run of damaged blocks reads up to 256 of them before it answers.
