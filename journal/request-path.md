# The request path at 120,000 calls/s

## The problem

One group must serve 100,000 reads/s with 20,000 writes/s at a p99 under 10 ms. With one unary gRPC call for each request,
that load collapsed: 4,900 reads/s succeeded. At 11,500 calls/s the leader spent 0.26 ms of CPU on each and the generator 0.21 ms.

The roofline is far away. Pebble's `Get` is 17% of the final leader's profile, about 10 µs a read, so the data needs
about one core. Most of the rest is waking threads, system calls and page faults, which are all slow in a virtual machine.

All figures are from `bulkmover bench traffic --size 100MB` on an otherwise idle 32-core AMD EPYC virtual machine, with the generator and
every node on it. CPU is user and system time per offered call over 4 s. Latency counts from the scheduled send. Runs are short (6 s or 12 s)
and few; each figure is one run, and a range covers three.

## Steps

| Step, each added to the last | Successful reads/s of 100,000 | Leader, generator CPU |
| --- | --- | --- |
| Unary calls | 4,900 | |
| 1. One stream for small calls | 28,000 to 39,000 | |
| 2. No shared channels, a window of 4,096 calls, one stall monitor | 31,000 to 46,000 | |
| 3. A burst waits in the client; reads share a worker; messages spaced; a cheaper attempt | 100,000, no failure | 40 to 42 µs, 37 to 39 µs |

Steps 1 and 2 both ended in an overload that sustained itself, so their rates measure that state, not the steps.

1. **The stream** (`internal/rpc/multiplex`). Callers encode their own requests, and one goroutine sends whatever waits. Until the node has accepted the stream,
   calls are unary. That leaves connection failures, roles and older nodes to the existing code, and no call is ever sent on a stream that may be rejected.
   A call is marked as sent under the mutex that also cancels it, so "unsent" is exact. A value over 64 KiB is read again by a unary call, so it delays nothing.
2. **Channel locks.** The leader used only 3.5 cores while calls took seconds. Every call selected on the replica's one `stopped` channel, and a select
   takes the runtime lock of each of its channels. That lock blocks the thread, not the goroutine: 15% of the profile was `lock2`, nearly all in futex calls.
   Now each read has its own channel, `stopped` is 64 channels, and idle workers are a stack (`internal/rpc/workerpool`). Consecutive writes also apply under one
   catalog lock. In the generator, 30% was stalled calls, each polling on its own goroutine every 25 ms; one goroutine now watches them all.
3. **Retry storms.** Wrong guess: a full client queue returned `REASON_UNAVAILABLE`, so that a paused leader would be left. Every such call then visited
   a follower, which spent 3 cores on redirects. A full queue is now `REASON_OVERLOADED` with a doubling backoff, it starts a probe, and it holds 64 MiB
   instead of 8. A context shared by a whole message had brought the channel lock back (15% `sellock`, on a busy machine), so at most 32 calls share one. An attempt that is
   answered within 250 ms no longer allocates a context or a timer. The generator sleeps for at least 0.1 ms.

The parts of steps 2 and 3 were not measured separately, except for those below.

## Each change by itself

| Change | Load, calls/s | CPU per call without | With | Other |
| --- | --- | --- | --- | --- |
| The stream (step 1) | 11,500 | Leader 254 to 262 µs, generator 205 to 214 | 203 to 209, 146 to 150 | TCP segments/s from 50,000-54,000 to 45,000-46,000; read p99 from 2.8-3.6 ms to 2.5-2.7 |
| Messages 0.25 ms apart from 32 unanswered calls | 120,000 | Leader 48, 52 µs, generator 47, 44 | 40 to 42, 37 to 39 | Segments/s from 48,000 and 61,000 to 31,000-44,000 |
| Four or more reads share a ReadIndex wait and a worker | 120,000 | Leader 53, 50 µs | 40 to 42 | |
| Deferred empty appends (`replica/flow.go`) | 11,500 | Leader 237, 224 µs, follower 110, 105 | 225, 207 and 98, 94 | Segments/s from 52,000 and 54,000 to 46,000 and 45,000 |
| Heap tuning (`node/heap.go`), against `GOGC=100` | 120,000 | Leader 50 µs | 40 to 42 | Read p99 59 ms without, 20 to 61 with |
| Rejected: one ReadIndex round in flight instead of three | 11,500 | Leader 203 to 209 µs | 191 to 194 | Not taken: on a real network a read would wait up to a round trip longer |

The deferred appends and the heap tuning had been added earlier without a measurement of their own.

At 11,500 calls/s on loopback nearly every call travels alone and has its own ReadIndex round or append, so the stream saves only a fifth.
The cost per call falls as the load rises: 193 to 225 µs at 11,500 calls/s, 58 µs at 60,000 (read p99 5.6 ms) and about 42 µs at 120,000.

## The tail

With the rate sustained, p99 for each second jumped every 3 s, which is the generator's collection period (1.6 KB a call, a 512 MiB ballast). With a
ballast the runtime starts a collection at the heap's goal, so every allocating request assists. Starting it halfway helped less than expected. The number of
threads mattered more: with 32, the generator's first stop-the-world pause took 1.3 to 8 ms, and with 8 about 1 ms.

| Read p99 at 120,000 calls/s, 12 s | The runtime starts the generator's collections | Started halfway |
| --- | --- | --- |
| Defaults | 43 ms | 31, 20 ms |
| `GOMAXPROCS=8` in the generator | 35 ms | 11, 20 ms |
| `GOMAXPROCS=8` in every process | 8.6 ms (and 9.9 over 6 s) | 9.2, 8.5 ms; writes 9.1, 9.0 |

So the goal is met, narrowly, when the four busy processes divide the cores, and missed when each assumes that it has all 32.
[store-speed.md](store-speed.md) has the cause and the present defaults.

## The backlog after a stall

A stalled call took the stall monitor's mutex, and each redirect took the node cache's three times. In `client.BenchmarkRecoveryFromStall`
(40,000 reads/s, a mock leader that stalls for 750 ms), those two caused 97% of the wait for mutexes. The second experiment stopped
`bench traffic` for 1 s at 34,000 calls/s. Runs alternated on six shared cores with 20 to 30% steal time.

| Client | Mutex wait per stall, goroutine-seconds | Recovery, ms | `bench traffic`: reads not sent, thousands |
| --- | --- | --- | --- |
| Before | 2,266, 4,132, 762, 1,531 | 341, 319, 946, 1,057 | 25, 19, 37 |
| **Without those mutexes** | 78, 10, 91, 389 | 488, 251, 1,022, 1,198 | 5, 26, 9 |
| A backoff that grows with the number of redirected calls | 1,217, 948, 1,021, 963 | 405, 373, 910, 1,048 | |
| Both | 7, 558, 600, 247 | 232, 1,306, 1,044, 907 | 26, 19, 34 |

The mutexes were removed, but no variant recovered measurably faster. In six earlier pairs at about 37% steal time, the wait was lower
in four and recovery was slower in four. Every run recovered, so the lasting collapse in [scale.md](scale.md) was not reproduced.
Wrong guess: that calls poll the followers many times. There were about two redirects per call.
The remaining wait is mostly that of abandoned calls for their stream's mutex.

## Limits

- The highest rate was 124,000 reads/s with 35,000 writes/s, when 200,000 and 40,000 were offered. The generator dropped the rest at its limit of requests in flight.
- In the first seconds after a cold start at the full rate, p99 reaches up to 2 s, and then it recovers. The likely cause is the first use of the generator's heap.
- On a machine with a load average of twice its cores, 60,000 calls/s overloaded the generator itself, and as little as a fifth succeeded. That was before the queue grew to 64 MiB.
