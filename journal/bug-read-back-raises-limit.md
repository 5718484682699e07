# A move started at the rate of the previous read-back

**Found by** a model-run measurement of shared moves on separate machines. Their first one or two seconds had a read p99 of 100 to 450 ms, against about 20 before.

**Cause.** The guard had one limit for all bulk work. A read-back uses only the disk and delays nobody, so it raised that limit from about 260 MB/s to over 1,000. The next move began there,
whether it followed at once or after a restart, because the stored hint had the same value.

**Fix.** Members report how much of their work uses no link. While the links carry under half of both the work and their limit, the work is local: it can lower the links' limit, but raises only
that of the disks, and does not count as a sustained rate. Once a transfer begins, both limits are the links' again. A member of an earlier release reports no local work and applies the links' limit to
everything, so a mixed group behaves as before, or more carefully.

| Option | Outcome |
| --- | --- |
| Only keep local work out of the stored start rate | Not enough: a queued move starts while the read-back still runs |
| No rise at all during local work | Rejected: a first verification or split would stay at 32 MiB/s |
| A limit for links that local work cannot raise | Kept |

**Tests.** `TestReadBackDoesNotRaiseTheLimitOfTheNextMove`, which replaces an expected failure, and `TestLeadersLimitOnDisksDoesNotApplyToLinks`.
