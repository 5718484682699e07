# Mutual TLS: design and cost

## The problem

Bulk transfers, Raft and clients share one gRPC port, so anyone who could connect could read every partition and propose
any command. TLS has to cover all of it without costing the move rate.

## Design

- **The identity is the subject** (`O` cluster, `OU` role, `CN` name), which any CA tool can write. The handshake checks the chain and
  the cluster. One check before the router maps each service to a role, and an unlisted service needs the node role. The proxy has
  the node's certificate, but only repeats a method that this check has already permitted.
- **A `monitor` role.** Metrics name partitions, so they are not open to clients; but an admin certificate would let the scraper drop them.
- **Reload by reading the files every second**, not on a signal or with inotify: it needs no step from the operator, and works through
  replaced symbolic links. `credentials.NewTLS` fixes a client's trusted roots when it is created, so the package implements
  gRPC's credentials itself.
- **Open connections are verified again** when the CA file changes or a certificate expires. Otherwise replacing the CA would
  lock out nobody who stays connected. A check for each call was rejected: a renewed peer would be refused for as long as its
  old connection lasted.

## Cost

Measured on a 32-core AMD EPYC virtual machine over loopback, alternately, while other work kept the load average at 33 to 90.
CPU times are therefore high, and end-to-end differences under about 15% are noise.

### One file stream

`go test -bench OpenFile ./internal/rpc/transport`, `GOMAXPROCS=4`, four runs each. CPU is both ends together.

| Variant | MB/s | CPU s/GB | Kept |
| --- | --- | --- | --- |
| Plaintext | 942 to 1,010 | 1.90 to 2.07 | |
| TLS, as crypto/tls writes: one system call for each 16 KiB record | 485 to 548 | 3.84 to 4.02 | no |
| TLS, one system call for each gRPC write | 567 to 665 | 3.23 to 3.43 | yes |
| The same, with a 64 KiB read buffer | 601 to 679 | 3.31 to 3.39 | no |
| The same, with a 256 KiB read buffer | 618 to 700 | 3.06 to 3.29 | no |

Batching the writes saves 0.6 CPU s/GB, a third of what TLS added. The guess that reads would gain as much was wrong: at most
0.1 s/GB, for memory on every connection. TLS now adds 1.3 CPU s/GB, and a move uses several streams.

### A move

`bulkmover bench [--tls] --size 1GB --other-size 0 --idle --baseline 1s --after 0s --warmup 0s --runs 2`, three times each on the same data.

| | MB/s of each run | Median | CPU s/GB, all six nodes | Median |
| --- | --- | --- | --- | --- |
| Plaintext | 152, 211, 167, 216, 185, 241 | 198 | 30.3, 27.7, 24.0, 21.6, 23.5, 22.4 | 23.7 |
| TLS | 186, 246, 173, 223, 168, 210 | 198 | 30.4, 24.9, 26.3, 25.0, 26.2, 28.5 | 26.2 |

The rate shows no cost. The CPU time rises by about 2.5 s/GB (11%); three copies at the stream's 1.3 s/GB predict 4.

### Small requests

`go test -bench SmallCall ./internal/rpc/transport`, `GOMAXPROCS=1`, one call at a time, CPU µs for both ends:

| | Runs | Mean |
| --- | --- | --- |
| Plaintext | 71, 59, 71, 73, 75 | 70 |
| TLS | 82, 70, 71, 79, 71 | 75 |

`bulkmover bench traffic [--tls] --size 2MB --reads 10000 --writes 2000 --duration 15s` held its rate with no failure in all six runs,
but could not resolve a difference. The whole run's CPU seconds were 139, 96 and 83 in plaintext and 118, 79 and 88 with TLS, and
the read p50 was 1.3, 3.5 and 4.5 ms against 2.1, 5.2 and 4.8 ms. Both drifted with the machine's other load. The peak request
rate with TLS has not been measured.

## The tests can fail

| Rule broken | Caught by |
| --- | --- |
| Admin accepts the client role | `TestForwardedAdminActionKeepsItsCaller` |
| The handshake ignores the verification's result | `TestEachServiceChecksTheCertificate` |
| Any role may name a forwarded caller | `TestForwardedAdminActionKeepsItsCaller` |
| The cluster ID is not compared | `TestCommandsNameTheCauseOfARefusal` |
