# Disk space under heavy overwrites

## The problem

A node with a 2 GB partition, overwritten at 30 MB/s, used up to 12.2 GB. Leveled compactions spent the disk on merging L0 into the next
level, so no overwritten value left the bottom level. A move's deferral of compactions had no bound relative to the partition's size.

## Options

| Option | Verdict |
| --- | --- |
| Value separation | Rejected for a crash in Pebble; see [large-values.md](large-values.md) |
| **Sweep** (`partition/sweep.go`): compact one eighth of the keys after another into the bottom level | Chosen. A round rewrites the store once, however large the backlog is. |

A sweep starts when obsolete records reach an eighth of the live bytes, or three eighths during a transfer, and L0 is deep. It ends at a sixteenth.
The estimate ignores compression, so a compressible store sweeps later.

`partition verify` held one iterator for its whole scan. The tables that it pinned took a 10 GB partition from 1.4 to 2 times its size, so it now releases them as it advances.

## What is not measured

This entry was written from the code and the messages of commits 4aed7a8 and 6381b2d. The runs behind the constants, and any other options tried, were
lost before they were recorded. No recorded run with sweeps shows the goal: 150 MB/s under 30 MB/s of overwrites, with at most twice the partition's size on any disk.
`bench --shape large --overwrite-rate 30MB/s` reports both figures.
