# Audit: where backups, loads and exports took absence as proof

Several bugs had one cause: the code deleted, denied or omitted something because it saw nothing. This is every such decision in
`backup create`, `restore`, `list`, `verify`, `prune`, `load` and `node export`, from a model's reading of the code.

## Changed

| Seen | Was taken as | Now |
| --- | --- | --- |
| "Not found" for a listed manifest | It has been pruned. `prune` deleted its files, `restore` took an older one, and `list` and `verify` omitted it. | Two reads and a listing must agree. A listed object that four reads do not find is an error. |
| "Not found" for a chunk, or a listing without it | Damage, which aborts a restore or causes a full copy | The same rule. A file that a listing lacks is read. |
| "Not found" for the manifest of a missing file | A pruned backup, which `verify` omits | The same rule |
| One listing without a manifest | There is none. That selects the base, the run's ID and the backup to restore. | The union of two listings |
| A listed backup that is really gone | The previous one is the newest. | It has a successor, so the listing is repeated. |
| ENOENT for an entry of a directory | It was deleted, and nothing replaced it. | The directory is read again. An entry that stays is an error. |
| A file that no listed manifest has | Garbage | Deleted at once only if a manifest that was read makes it obsolete. Otherwise its run's manifest and checkpoint are read by name, the file is recorded, and a `prune` 7 days later decides. |
| A later listing without a manifest that `prune` has kept | Its files are free. | A file that was protected at any time of the run stays. |
| A checkpoint or a backup that is old by one clock | Its run has ended, or `--keep-within` has passed. | The location's clock and the processes' must agree. |
| A file with the right size | It is intact. | Its checksum is compared, by `create` and `prune`. |
| No newer ID at the writer's own clock | A `bulkload.Writer`'s backup is the newest. | It takes an ID above those in the location, as `create` does. |
| A checkpoint, during `--full` | Its run is dead. | [The files are rewritten](bug-full-backup-shares-files.md) unless the location stays idle. |
| `NOT_FOUND` from a data group | The partition was dropped, so `--all` omitted it silently. | Only the control group's answer counts, and the omission is printed. No test covers this. |
| A round without an error | The backup advances. | [It must have finished a key](bug-backup-of-range-name.md). |
| No finished backup of the name to restore | The location's only partition is meant. | Not if the name has a checkpoint or a file. |
| A read error of a manifest, with `--version` | It has another version. | Only a damaged one is passed over. |
| No bytes in a `.gz` file | It has no records. | [It is truncated](bug-misread-files.md). |
| A store with a plausible index, in `node export` | It follows this log. | [Its term is compared](bug-node-export-replay.md). |

## Left

- Listings that always omit the newest manifest and all files of its run make `restore` take the previous backup. It prints the ID that it takes. `prune` keeps that manifest's files if its run wrote any.
- A directory that does not exist is an empty location, because the first `create` must make it. With an unmounted volume, `create` writes a full backup
  below the mount point, and `list` prints "no finished backup" and exits 0. `restore`, `verify` and `prune` fail.
- `backup restore LOCATION NAME` takes the only partition of a location that has no trace of NAME. That is documented, and the command prints which it takes.
- A copy of a location whose manifests arrive over 7 days after their files needs `prune` to be off meanwhile.
- A plain file that is empty or cut after a line, and a gzip file that is cut between two members, look complete.
- `create` does not read back what it has written itself. The next `create`, `prune` or `verify` does.
- A missing store is replayed from an empty one only if the log has all of its commands. That was already so.

## Test

`TestReportedBackupsSurviveFaultyLocation` runs 200 seeds of 25 commands. Each command can meet a failure, a lost response, a false "not found", an incomplete
listing, and a stall during which others run and the location's clock steps. Files are damaged or lost between commands. Removing one guard at a time from the first fix gave:

| Removed | Seeds that failed |
| --- | --- |
| The confirmation of "not found" | 103 |
| The second listing | 71 |
| The checksums | 140 |
| The delay for unreferenced files | 6 |
| The location's clock | 191, because garbage remained |

The released program's backups were verified, pruned and restored by this one, in a directory and on SeaweedFS. In both, a damaged file led to a full copy and
did not count towards `--keep`, and the released program then verified and pruned the location. Its `prune` has the old rules, so upgrade the machines that run it.

## Cost

A partition of 500 MB with one changed key, on four shared cores. The location was a directory in the page cache, so these are the CPU costs, and a lower bound
for the time. Seconds, from three alternating runs:

| Command | Released: elapsed, CPU | Now: elapsed, CPU |
| --- | --- | --- |
| Incremental `backup create` | 0.07 to 0.08, 0.06 to 0.07 | 0.08 to 0.10, 0.09 to 0.12 |
| `backup prune --keep 1` | 0.02, 0.02 to 0.03 | 0.04, 0.07 to 0.08 |

The real cost is reading: each of the two commands now reads the whole partition's files, eight at a time, where it read none. At 200 MB/s that would be 2.8 hours for
2 TB. That was not measured on a disk or on S3.
