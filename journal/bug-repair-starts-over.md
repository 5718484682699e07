# A repair under writes to long keys started over for ever

**Found by** a model-run test at scale.

**Symptom.** A follower received 4 to 5 GB for a partition of 80 MB, and never finished.

**Cause.** Its peers' change index lasted 1 s, and a repair fetches changes every 5 s.

**Fix.** A store keeps the change index of a move, 4 GiB, for 30 s after each export for a repair. The same case then took 5 s and 94 MB, in one run.

**Tests.** `TestExporterOfARepairKeepsItsChangeIndex`.

**Cost.** Up to 4 GiB of disk on each exporter, for each store under repair.
