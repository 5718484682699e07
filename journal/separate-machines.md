# Checks on separate machines

Process kills keep the page cache, and loopback hides the network. These runs used seven virtual machines: one for the control
group and the client, and one with 4 cores for each data node, deployed by `cluster init` with TLS. Nodes were started directly, as
docs/deployment.md describes for hosts without systemd. Commit `ccb2018` unless stated, one run each.

## An operator's move

With three writers running, `top` named the 1 GB partition. It was moved with `--cutover manual --keep-source 1h`, and all nine nodes were
restarted in mid-move, one host at a time, each until `/readyz` answered. The cutover took 28 ms. After 1% of the records were rewritten,
`move reverse` sent 10.2 MB (1.0%) to each replica in 1.5 s. All 7,328 acknowledged writes were there, and the three replicas verified.

Two checks on the way showed one and two writes missing. The script read its list of acknowledgements after the export, while the
writers were still running; with the writers stopped, none was missing.

## Power loss after the acknowledgement

The same partition was moved again under six writers. Within 1.5 s of the acknowledgement, all six data machines lost power, which
dropped their unsynced writes. The destination's leader and all three source machines were then destroyed. The two survivors were
restarted and elected a leader. The 1,000,000 loaded records had the same SHA-256 as before, all 9,341 acknowledged writes were
present, both replicas passed a rescan, and the group accepted a new write.

## What a 20 GB load showed (commit `f3e0e6e`)

- One follower fell more than the log retention behind during the load, with no fault. Its repair then stopped, because its disk
  was inside the margin that bulk work leaves free. A repair now needs only 512 MiB free.
- It received 98 catalog snapshots, in bursts of about ten within 150 ms. The likely cause is that responses to appends already in
  flight arrive after a snapshot is reported as sent. Each is small, but resets the follower's log. upstream-assumptions.md has the fix.
- The move was refused: the source's files held 13% of overwritten records, which a rewriting export does not send. The reservation
  is now bounded by the live records.
