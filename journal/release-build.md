# The release binary uses cgo

## The problem

The plain release archives and the container image were built without cgo. Pebble then takes its block cache and memtables from the Go heap, which reached 5 to 7 GB on separate machines.
A leader collected every 4 to 5 s and marked for 200 to 380 ms, against 22 to 33 ms with cgo. Those seconds held 91 to 99% of the slow requests of shared moves, at any rate of the moves.

## Options

| Option | Verdict |
| --- | --- |
| Another allocator for Pebble without cgo | Pebble selects it by a build tag in an internal package, so this needs a fork |
| A small block cache without cgo | It trades the stalls for disk reads |
| Dynamic linking | The binary needs a glibc as new as the builder's, and the image has none |
| Static musl | Slower; see below. It also lacks `mallopt`, on which the memory bound of small nodes was measured |
| **Static glibc, with Go's own resolvers** | Chosen. It is the allocator of all earlier measurements, and Debian has its cross compilers |

`bench traffic --shape mixed --size 300MB --reads 8000 --writes 1000 -- --cache-size 128MiB` makes the cache turn over with blocks of many sizes. Two alternating runs of 8 s, with the whole cluster on four cores:

| | glibc | musl |
| --- | --- | --- |
| Leader's cores | 1.47, 1.22 | 1.48, 1.50 |
| Leader's page faults a second | 178, 858 | 12,360, 12,845 |
| Read p50, ms | 1.18, 1.14 | 1.64, 1.57 |
| Read p99, ms | 6.3, 8.5 | 9.0, 8.5 |
| RSS of the leader, MiB | 1,703, 1,683 | 1,630, 1,648 |
| RSS of the followers, MiB | 816 to 941 | 791 to 813 |

musl returns freed blocks to the kernel at once, which saves 3 to 10% of the memory and costs a page fault for each reuse.

## The choice

`scripts/build-binary.sh` builds both the archives and the image. It fails if it cannot link a static program with `mallopt`, so no Linux release falls back to the Go heap.
A build without cgo still works, and its nodes log a warning. The arm64 binary was run only under qemu, and the Dockerfile by no container engine.

`TestLinuxReleaseIsStaticWithCgoOrFails` checks the script's settings and its failure.
