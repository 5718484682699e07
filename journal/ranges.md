# Ranges in the directory, the client and the commands

A hot partition took its overload along when it moved, and the manual could only tell users to split it in the application. This note covers everything
about a split outside the data group. [docs/ranges.md](../docs/ranges.md) describes the result. Unless a figure is given, an option was rejected by reasoning, and not built.

## The name of a range

Catalogs, moves, fair shares, snapshots and the client's caches are all keyed by a string, and every UTF-8 string of up to 255 bytes was a valid name.

| Option | Why not |
| --- | --- |
| Requests name the partition, and the node finds the range by key | `GetWritePosition`, `AdvanceFence`, `OpenSnapshot` and probes have no key. Every cache in the client would need a second level. |
| A name longer than 255 bytes | It cannot collide, but adds 256 bytes to each request and log entry, and makes every message unreadable. |
| A reserved separator | Existing names can contain any character. |
| The partition and the split's ID | A client needs the directory, or a link in each range, to learn the next name. |
| **The partition, a hash of the start key, and a checksum** | Chosen. |

A range's start never changes, so its name is a function of the key. A refusal carries the bounds, and the client derives the next name from the end key and
asks the same group. It so follows a split while the control group is down. An existing name is taken for a range's only if it has the exact shape and a matching
32-bit checksum. The cost is that `CreatePartition` refuses such names.

Following only refusals would make every range depend on the groups of the lower ones. A lookup therefore reports the number of ranges, and the client lists them
if it knows fewer. It only adds boundaries, and forgets all when the directory denies one. A stale table cannot give a wrong answer, because the owner checks each key.

Two orders of checks mattered, both found by reading:

- The leader compared a write's position before its keys. A plain client would have alternated between the positions of two ranges without end. Bounds now come first.
- A refused batch looks up its earlier result only in the range of its first key. Any other range would call its position stale, and hide the redirect.

## The split as an intent

A split is the creation of the upper part's entry. It so inherits a creation's properties: the key is durable before the group hears of it, any leader finishes it, a
rejection is fenced before it is reported, and a drop supersedes it. Choosing the key is a separate, read-only call, so a retry cannot pick a second one.

The atomic prefix has no intent. A first design gave each entry a pending ID and a worker. Instead each split declares the prefix again, which also repairs a restored group.

`import` was meant to divide its batches by prefix. With `key`, that is one log entry for each record. A batch of a loader instead carries a flag that skips the
prefix check, and the client divides it by range. The bounds check stays.

## Sampling

A permanent sample would cost every request a lock or a copy. A node samples only while a call asks, for one second, into a reservoir of 2,048 keys. The median's standard error is
then about 1% of the requests. Every replica is asked, because followers serve reads.

## A catalog from before a split

Such a catalog claims both parts under the parent's name. The earlier rule quarantined a claim that was wider than its entry, which took the part that had never left out of service too.
The reconciler now first replays the lost splits, oldest first, and the unchanged rules then decide about each part. It does the same for a serving group, after an undetected rollback.

The ownership simulation follows four keys through splits, moves, drops and restores. Its first 50,000 seeds had 17 violations, and an earlier run of 1,000 had one:

| Finding | Fix |
| --- | --- |
| Two overlapping claims in one group were never compared | A round of one group resolves conflicts too |
| An unfinished split applied to a restored parent, so its upper part was wider than its entry | The replay also covers the claims of unfinished splits |
| A quarantine of the lower part could arrive after a second restore, when that store was whole again | It names the group's history |
| A group applied a split without an answer, was rebuilt, rejected the repetition, and was restored from disks that have the split | The directory adopts that split, also from a serving group |

Three more rules compared names, and were found by reading. Old records overlooked the move of an upper part between its commit and its activation. A kept copy could be released
while it was the only copy of an upper part. A split's new epoch made a stale read look like the loss of a kept copy. Only the first has a test that fails without its fix.

Longer runs also found [two late activations](late-activation.md#a-restored-source-proves-nothing). One of the 17 has no split in its cause: after an undetected rollback and two restores, the collection of incoming copies deleted a last copy.

## Where ranges meet other features

An independent review found these by reading, and then arranged each case.

| Finding | Result |
| --- | --- |
| The procedure for a lost group drops each unavailable partition, which deleted its intact ranges in other groups. No command could export those. | That drop needs a confirmation, and `export --except-group` saves them. Creating the lost range again in place would avoid the copy, but the directory takes such an entry for a split. |
| After a change of the prefix, the lowest range refused a repeated batch that an upper range had applied | The bounds of the first mutation are checked before the prefixes |
| A delayed `SetAtomicPrefix` applied to a later partition of that name | It is ordered after the owning operation |
| Sibling ranges count their write positions separately. A write whose first attempt is lost keeps the position of a busier sibling, and cannot be repeated. | Fixed. A response names the bounds of the range whose position it carries, and the client uses a position only for keys within them. |
| A partition of the third release can have a range's name, by design or with a chance of 2^-32 for a name of that shape | Open. It is not listed, cannot be dropped, and is quarantined once the partition that it names exists. |

Random sequences against real nodes found nothing else in 300 s. They mixed splits at keys of zero and 0xff bytes with cancelled, kept and reversed moves, killed leaders and groups, emptied followers,
backups, snapshots and new creations, under conditional batches and follower reads. An import of shuffled keys ran at 40 to 50 MB/s without a prefix, 44 to 53 MB/s with `key`, and 33 to 40 MB/s into eight ranges of one group.
