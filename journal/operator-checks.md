# Checking a manual cutover and a plan

`move cutover` only cleared `hold_cutover`. On a move that was still copying, the cutover then came hours later with nobody
watching; on a paused move the command blocked.

A check in the command line would race with the move and leave API users without it. Refusing every `hold_cutover = false`
would break programs that switch a move to automatic. The request therefore has `require_ready`, checked in the transaction
that clears the hold. A ready move reports `catching_up` briefly after a burst of writes, which would make the documented
`move wait --ready` and `move cutover` fail at random, so the check waits up to 2 s for `ready`.

A plan named a partition only by name and group. The epoch cannot tell a new partition from the old one, since both start
at 1, and a digest changes with each write. The directory already had the ID of the creation, which is now public as
`creation_id`. `StartMove` checks it and the source group, so nothing can change between the check and the start. Plans of
version 1 lack the ID and are still read, without that check.

`encoding/json` ignores unknown fields, matches names in any case and accepts repeated ones; `DisallowUnknownFields` fixes only
the first. Plans, traffic reports and the layout of `bulkmover dev` now use the strict decoder that `import` already depended
on. The node's configuration, the topology file and imported records were already strict.
