# A refused command applied on the example's earlier member

**Found by** a model-run tester.

**Symptom.** During a rolling upgrade of `movingkv`, a `putMove` with `maxTerm` got status 400. The member with the third release applied it without that field, later led, and moved the
partition, which then had two owners.

**Cause.** Only the peer service checked a command's version before the log. The example called its own `Group.Propose`, and the library had nothing else to call. The check also
passed at a follower, which can lead a moment later.

**Fix.** `Replica.Propose` checks the command at any member, and every proposal of the library and the example uses it. `CheckProposal` serves a host's writes. If such a command reaches
`Apply` regardless, its result is no longer a refusal, which would promise that nobody applied it, and the member logs an error. A host that omits the check finds out at its first such command.

**What cannot be done.** The host encodes the entry and owns the log, so the library cannot keep it from logging a command.

| Attempt | Why not |
| --- | --- |
| Apply the command as the earlier release does, without the new fields | At version 4 the third release applies it and the fourth refuses it, so no result matches both. It would also ignore a batch's conditions. |
| Panic in `Apply` | It stops the upgraded members, leaves the earlier one, and no log that already has such an entry would open. |
| Give `Group.Propose` a type that only the library can construct | Every existing host would stop compiling, and its writes would still bypass it. |

**Tests.** `TestGatedCommandWaitsForTheFinalization`, and the example's `TestCommandOfALaterClusterVersionIsRefusedBeforeTheLog`. `TestKnownIssueHostCanLogACommandOfALaterClusterVersion` shows what remains.
