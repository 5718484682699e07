# A planned reboot beside a dead node

## The problem

A reboot or a new container loses the sync marker. With one node dead, the group then stopped until an operator ran a command that warns of lost writes, again after each restart.
A flag on the disk cannot help, because an image of the stopped disk has it too. Something outside the disk must know that the node has not run since.

Every start must leave a trace where any later check looks. So a node that can be checked by one peer alone must never start without that peer.

## Options

| Option | Result |
| --- | --- |
| A token in the control group's records, spent there or else on every voter | Not built. It cannot serve the control group itself, which has no majority at that moment. It needs a durable write at each start, and a rule for restores of the control group. On paper it also loses writes if the group starts during a control outage and two images are restored later. |
| A token at any peer of the new majority | Loses writes: A spends it at C, and its image then redeems it at B. The script for "a start with a marker waits for a holder" has these steps. |
| A token that a peer stores on its disk | That disk can be an image too. The script for "a token needs its holder's memory" shows the loss. |
| **A token in the memory of every running voter, made only if the group has no majority without the node** | Chosen. It is the same for every group, writes nothing at a peer, and travels in the exchange of status. |
| **Otherwise, in a data group, one in the memory of the peers and of the control group's leader** | Added, because the first misses a peer that dies during the reboot. Every start already asks that leader or all peers, so it adds no wait. The token ends with the leader's term, so it needs no record and no rule for restores. It cannot replace the first: a rack's reboot can change that leader. |

A node asks its peers to spend the token only when nothing else keeps it waiting. So beside a dead node, a start from a wrong disk does not use it up.
A holder discards the token once its log has a change of members, since other voters could admit an earlier image without it.

**Cost.** Two exchanges of status, up to one call to the control group and one sync at a stop, and one more exchange at the start. If the dead node returns and the holder dies during the reboot, the group waits for an operator,
even if the marker has survived. Stopping a group's nodes one by one, and starting only the first two, is the same case. A node that is itself stopping refuses tokens, so stopping them together is not.

A review looked for a way to let the marker suffice there, and found no cheap one. The node cannot tell a dead holder from a paused one, which would redeem an image later.

| Option | Result |
| --- | --- |
| The token expires | An answer would depend on a clock, which stops in a paused machine. |
| A stopping holder tells the control leader that its tokens have ended | Safe, but it covers neither a holder that crashes nor the control group. Not built. |
| The node stays out of Raft until the control group has recorded a later term for it | Safe for data groups, with a durable write at such a start. Not built; it is the one to try. |

**Not covered:** a peer that dies during a control node's reboot, a holder that restarts or loses its leadership meanwhile, and a power loss.

## A power loss beside a long-dead node

Removing the dead voter would let the two others vouch for each other. `TestRemovalOfADeadVoterTradesOneOutageForAnother` simulates both policies:

| Next event | The dead voter stays | It is removed |
| --- | --- | --- |
| One survivor loses power, or both do | Stops until `accept-restore`, which takes seconds and loses nothing | Recovers by itself |
| A survivor dies, and the dead node returns | Recovers by itself | Has no majority. Only an export, a rebuild and an import recover it, which takes hours for a terabyte. |

I have no field data on how often each happens. The first is probably more frequent, but the second costs hours instead of seconds, and no command shortens it.
So no voter is removed automatically. An operator who knows that a node will not return can run `node remove`, and a replacement ends the exposure under either policy.
A command that lets the survivor of two voters go on alone would change this result.
