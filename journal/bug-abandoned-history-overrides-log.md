# An abandoned history overrode the membership, and escaped the divergence check

**Found by** model-run tests of the consensus layer and of the operator's procedures.

**Symptoms.** After an accepted restore, the third node returned with the abandoned history. Its membership made a healthy node "no longer a
member" for good. If the leader had truncated its log, the returning node took a snapshot and became a current voter.

**Cause.** Memberships were ordered by index alone, and the abandoned history had the higher one. A snapshot past the applied index was not compared.

**Fix.** Memberships are ordered by term and then index, and a restored group starts in an unused term. A diverged node shares none. `adoptRestore`
replaces the stored membership by that of the node's own committed log. A snapshot's table of terms must contain the log's last committed entry. A fenced or
unproven replica reports no durable index, so that no peer truncates its log on that account.

Ordering by restore count would not do: the returning node adopts the count before it is fenced.

**Tests.** `TestMembershipOfAbandonedHistoryIsNotAdopted`, `TestSnapshotOfAnotherHistoryIsDivergence`. **Cost.** Peer protocol 4.
