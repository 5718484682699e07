# Design review

A model that had not written the code read `replica`, `raftlog`, `catalog`, `storecopy`, `partition`, `staging`, `transport`, `multiplex`,
`node`, `salvage` and `durablefs` in full, and parts of `client`. A second read `cli` (without `bench`), `security`, `faulttest` and `webui`.
A third read the Go code and tests that changed from `70fddac` to `8dd7360`. The rest was only searched for duplicates, dead code and names. [upstream-assumptions.md](upstream-assumptions.md) has the faults found.

## Paths

- **A write:** `client`, `multiplex`, `node` (`applyWrite`), `replica` (`Write`, the loop), `raftlog`, `catalog` (`Apply`), `storecopy`
  (`Enqueue`), `partition` (`ApplyWrites`). The result returns through one callback.
- **A chunk's bytes:** `partition` (`ExportChunk`), `transfer` (`Exports`), `node` (`sendFile`), `transport`, `storecopy` (`StageFile`),
  `staging`, `partition` (`ApplyTransfer`). Its `Ingest` command takes the path of a write from `replica` on. A repair uses the same path
  without the command.

The only call against the direction of the imports, besides results and handlers, is `storecopy.Group`, with two methods.

## Changed

| Finding | Change |
| --- | --- |
| `storecopy` and `salvage` each mapped commands to store calls. | `Store.ApplyCommand` |
| The status and the metrics each summed and ranked partitions. | `node/partitions.go` |
| `replica/loop.go`, `admission.go`, `membership.go` and `truncate.go` had several jobs. | `flow.go`, `storage.go`, `metadata.go`, `witness.go`, `leadership.go`, `truncate_rules.go` |
| So had `partition/store.go` and `node/node.go`. | `flush.go`, `serve.go` |
| Only tests called `Log.IsLowOnSpace` and `partition.VerifyFile`. | Deleted |
| `cli` built an `invocation` in seven places, checked node arguments in three and parsed peers in two. | `invocation.go`, `parsePeers` |
| `cli/output.go`, `cli/cluster.go`, `security/grpc.go` and `faulttest/checks.go` had several jobs. | `invocation.go`, `cluster_files.go`, `connection.go`, `caller.go`, `diagnostics.go` |
| `put --value-file -` and `rebalance apply -` ignored a signal while they read. | `readInput` |
| `certs issue` could not change a node's certificate to another role, because it kept the hosts. | Only a node's hosts are kept. |
| `benchmark/generator.go` also tuned the Go runtime. | `generator_runtime.go` |
| Of 11 rules in `pacing`, `mover` and `multiplex` that were disabled one at a time, 10 failed their test. The mover's request for the minimum catch-up rate had none, nor had the tmpfs exception in `staging`. | `simulation.TestOnlySlowCatchUpRequestsTheMinimumRate`, `staging.TestOnlyTmpfsFileIsNotPreallocated` |
| Vague or figurative names, such as `admit`, `decide`, `absorbStatus`, `findHolder` and `runLeaderDuties` | Renamed |

## Left

- `simulation` restates the rules of `storecopy`, truncation and staging instead of running them. It does not model a truncation
  without the local flush; a process test covers that.
- `staging` and `partition` each checksum a file. The first guards a download or a restart, the second the read of a change batch.
- Only tests and benchmarks call `partition.AddRecord` and `RemoveRecord`, the options of `staging` and four functions of `localcluster`.
- The repeated lines in `cli` are command declarations, with no shared logic.
