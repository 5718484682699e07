# A client collapsed with 14,000 goroutines waiting for mutexes

Found by a benchmark run ([scale.md](scale.md)).

## How it showed

Twice a load generator on a slow host stalled at its start and did not recover.

## Cause

Not established. One candidate: a starved client saw its own health checks as late, took its connections for stalled, and abandoned and repeated every
call.

## Fix

None is proven. Time in which the client did not run no longer counts toward a stall, and the routes have no mutex any more. The collapse again did
not repeat. With 40,000 reads/s on three busy cores and a leader that stalled for 750 ms, the earlier client recovered in 2,064, 797 and 880 ms, and
this one in 3,816, 886 and 805 ms. `BenchmarkGet` gave 52,000 to 61,000 calls/s before, and 57,000 to 63,000 after.

## Test

None fails. The measurement is `BenchmarkRecoveryFromStall` in client.

## Cost

None measured.
