# A MultiGet across ranges returned a later write without an earlier one

**Found by** a model-run tester, without any fault. One writer put `a=N` and then `z=N`, with a split between the keys. Within seconds a `MultiGet` returned `a=2592, z=2593`.

**Cause.** The client, and a forwarding node through it, read each range once and joined the results.

## Options

| Option | Verdict |
| --- | --- |
| Refuse keys of different ranges | It breaks callers on the day of a split. |
| Read twice, and compare the values | Wrong if a value changes and changes back. |
| Read twice, and compare the ranges' versions | Right, but never succeeds on two busy ranges. Kept for nodes of the previous release, whose `Scan` has the version. |
| Hold each range's writes | It slows writes, and a lost reader needs a timeout. |
| Ask the change index whether a requested key was written | Chosen. Every store already lists its written keys by log index, so a write pays nothing. |

**Fix.** A part's response has a change token: store, epoch and applied index. With that token, any replica of the group answers "unchanged", or returns new results (`internal/server/node/multi_get.go`).
Once a round finds every part unchanged, all results were current just before that round (`client/multi_get.go`). If only one part was read in the previous round, that read is the instant, and
only the others are validated. Busy keys in one range therefore never cause a refusal. After 36 rounds, or 6 without retries, the call is refused as retryable.

**What failed.** My first version slept before every round after the sixth. That put the backoff between a read and its validation, so later rounds nearly always failed: the
scenario took 35 s. With six rounds in a row between backoffs it takes 4 s.

**What remains.** A node of the previous release that forwards or relays the call, and that release's Go client, still divide it themselves. The owner cannot tell those parts from calls within one range.

**Tests.** `client.TestMultiGetAcrossRangesIsOneInstant` (values that change back, both releases' answers), `TestMultiGetSucceedsWithBusyKeysInOneRange`, `TestMultiGetWithBusyKeysInTwoRangesIsRefused`;
`scenario.TestMultiGetAcrossRangesIsOneInstant` (Go client, follower reads, plain clients), `TestChangeTokenDetectsEveryWriteToItsKeys`. `fault-test` now reads two ordered counters across ranges.

## Cost

`go test ./internal/testing/scenario -run '^$' -bench BenchmarkRequest -benchtime 3s`, in µs per sequential call. Six nodes and the client shared four cores of a machine with a load average of 140.
Old and new ran alternately. The new build also has the [scoped write positions](bug-write-id-in-two-ranges.md), and other fixes of the same day.

| Call | Before | After |
| --- | --- | --- |
| `Get` | 544, 536, 563, 469 | 579, 428, 430, 432 |
| `Put` | 803, 717, 1016, 701 | 850, 715, 584, 670 |
| `MultiGet` of four keys in one range | 650, 556, 670, 496 | 603, 579, 574, 542 |
| `MultiGet` of four keys in two ranges | 900, 630, 750, 637 | 1412, 1380, 1228, 1357 |

The first three differ by less than the noise. A call across ranges takes about twice as long, and can now be refused. Beside the tester's writer, which alternates between both keys without a pause, 6,646 calls succeeded and none was refused.
While nodes of the previous release own its ranges, such a call needs all of them but one to be without writes.
