# Who writes to a client's socket

Topic: Latency and load

## Problem

At `slice` a node makes about 30,000 small writes a second to 12,500 sockets. The target is at most twice the CPU of writing ready-made frames, and one slow client must never hold up a shard.

## Options

| option | cost beyond the write | built |
|---|---|---|
| A queue and a writing goroutine for each connection | A wake-up for each write, and a second stack | no |
| A pool of writers | A hand-over for each write, and a full socket still needs its own waiter | no |
| The shard writes once without blocking, and a goroutine exists only while the socket is full | Two uncontended locks | yes |

Only the last was built. The client's profile below shows what a wake-up for each frame costs on this machine.

TLS runs over the same never-blocking socket, so there is one path. `crypto/tls` treats a short write as fatal, which is why the socket always takes everything and keeps the rest.

## Measured

A 32-core AMD EPYC virtual machine, shared with other builds and tests (load average 4 to 16), over loopback.

The first benchmark, since replaced (it is at `9ebbb17`): 9,000 sockets, one delivery of two floats and a timestamp to a write, CPU of the writing thread.

| | µs a write, two runs | bytes | allocations |
|---|---|---|---|
| floor | 10.1, 8.2 | 96 | 0 |
| gateway | 9.6, 10.0 | 97 | 0 |
| gateway with TLS | 12.1, 12.8 | 119 | 1 |

A throwaway driver ran a gateway with a fake engine in one process, and 12,500 real clients in another, at 30,000 deliveries a second:

- The gateway's process used 0.46 and 0.47 cores in two runs. The `write` system call was 81% of its profile, and encoding about 1%.
- A connection held 1.9 kB of heap and a 4.1 kB stack. Reading moves to a new goroutine after sign-in, to leave the handshakes' stack behind.
- The clients used 1.05 and 1.08 cores, and 5.5 kB of heap and a 4.2 kB stack each. 64% of that CPU was Go's scheduler waking one goroutine for each frame, and 7% was applying steps.

So what is left to gain on the node is in making fewer writes, not cheaper ones.

## Bounding the backlog

A plain cap on bytes cannot both be small and pass a 16 MiB result. So the cap is checked before a step, which lets any one step through, and there are three bounds: 64 MiB a connection, 10 s with no progress, and 1 GiB a node, past which only connections that are well behind are cut.

## Wrong guesses

- A batch of 16 KiB leaves without waiting for the flush. At first it left without a progress record, so a large first result arrived with no freshness and would have been marked stale. Every batch of steps now ends with one.
- Cursors were first signed with the connection's current claims. A reset inside a replay could then have given newly refreshed claims a cursor into the past. Keying on the step's replayed flag did not mend it, because the engine leaves that flag off a step with resets. Cursors now take up new claims only at an `initial` or `claims` reset, which is always at the head.
- Ids were first only unique among live subscriptions. An end still on its way could then have removed a newer subscription from the gateway's count. Ids now only rise.

## On the real cluster

`fanlight bench --workload workloads/tallyhouse --size small --nodes 3 --duration 25s`, once, without TLS, at a load average near 60: 72.6 bytes a delivery, with no disconnect, stale mark or reset.

## What a connection costs at `slice`

We traced every flush of one node with TLS for 40 s, and profiled another run, both at about `9ebbb17`.

| each second | on the node | for each connection |
|---|---|---|
| deliveries | 38,100 | 3.1 |
| steps | 25,500 | 2.0 |
| writes with steps | 24,700 | 2.0. The median connection has 0.45, and one in a hundred has 20 |
| writes of progress alone | 10,500 | 0.84 |
| pings, which are also the acknowledgements, each with a read and a pong | 625, by the protocol | 0.05 |
| timers that fire, and freshness probes | none | none |

Delivery was 20 of the profile's 52 CPU-seconds, and the kernel's `write` 13.8 of those. Outside the profile was
[Go's monitor thread](monitor-thread.md), which turned out to be the largest gain.

| idea | effect | taken |
|---|---|---|
| Progress every 950 ms, not 800 | 1,800 fewer writes a second, of 36,300. The margin before a false stale mark is 150 ms less. | yes |
| Progress every 1.5 s | 5,200 fewer, by replaying the trace. It breaks "about a second". | no |
| Leave 10 ms between a connection's writes | 1,750 fewer by the trace, and a tenth of deliveries wait over 6 ms. | no |
| The same with 25 ms | 4,000 fewer, and a tenth wait over 19 ms. | no |
| Share the encoding of a row among users | All encoding is 0.02 cores, so a shared cache could not save more. | no |

We had expected pacing to pay. But most writes go to connections that hear something about once a second, and
only [merge](merge.md) makes much difference to the rest.

## A goroutine for each connection, or an event loop

Only reading differs, since a shard writes in both. On Linux a reader that finds no input parks its socket in an
epoll set and ends, and input or a deadline starts another. `crypto/tls` survives a temporary error, so that is how
the reader asks whether anything is still buffered. The handshakes and the requests stay ordinary blocking code.
Other systems keep the goroutine, and so does the build tag `goroutines`.

`go test -run '^$' -bench . -benchtime 20x -cpu 4 ./internal/serve/gateway/cost`, at `975f634`: 12,500 sockets over loopback,
25,000 steps a second with the skew above, and real clients in another process. The floor writes one ready-made frame
for each step, and no progress. The four benchmarks ran at once, on 8 cores each, of an otherwise idle 32-core AMD EPYC
virtual machine. The two builds alternated three times. These are medians, with the range.

| with TLS | floor | event loop | goroutines |
|---|---|---|---|
| cores | 0.45 (0.43–0.49) | 0.63 (0.61–0.68) | 0.61 (0.60–0.62) |
| CPU of one collection, ms | 31 (27–48) | 53 (51–81) | 135 (129–139) |
| heap and stack of a socket, kB | 7.3 | 8.6 | 13.0 |
| garbage, kB/s | 23 | 214 | 219 |
| p99 to the client, ms | | 1.4 (1.4–1.7) | 1.3 (1.3–1.4) |
| one commit to 4,000 sockets, ms | 23 (21–25) | 25 (24–25) | 28 (24–29) |

| without TLS | floor | event loop | goroutines |
|---|---|---|---|
| cores | 0.42 (0.41–0.45) | 0.59 (0.57–0.62) | 0.58 (0.55–0.59) |
| CPU of one collection, ms | 9 (8–10) | 33 (31–34) | 89 (65–91) |
| heap and stack of a socket, kB | 0.8 | 2.0 | 6.4 |
| p99 to the client, ms | | 1.2 (1.2–1.3) | 1.1 (1.0–1.2) |
| one commit to 4,000 sockets, ms | 22 (19–24) | 24 (24–28) | 24 (22–25) |

CPU and delay hardly differ, and the goroutines may be slightly better at both. We chose the event loop for the
collector and the memory: a real node's stacks had come to 107 MB. Of the 8.6 kB that remain, over 6 are inside `crypto/tls`.

The gateway takes 1.3 to 1.4 times the floor of the same round, and makes about 1.3 times its writes. Both include
the drawing of the traffic, which alone took 0.09 cores in one run. Without that the ratio is about 1.5.

The 12,500 Go clients took 0.85 cores with TLS and made 6 MB of garbage a second, or 240 bytes a step. A changed row is
a new one by contract. Decoding and applying are 15% of their profile, and the rest is mostly the kernel, TLS and the
scheduler, so we left them as they are.

## On a whole node

`fanlight bench --workload workloads/tallyhouse --size slice --nodes 1 --node-cores 4 --tls --duration 45s`, on the idle
machine, with the node pinned to four cores. The commits alternated, and each run was stopped before its audit. Besides
the event loop, the longer interval and the unannounced calls, the later commit has two changes that are not about speed.

| | `817ed94` | `2c3a66f` |
|---|---|---|
| engine cores | 2.30, 2.23, 2.18 | 1.88, 1.84, 1.83 |
| p50, ms | 3.5, 3.3, 3.3 | 3.0, 3.0, 3.0 |
| p99, ms | 448, 241, 64 | 67, 70, 56 |
| last delivery of the 40,000-row transaction, ms | 234, 191, 177 | 175, 174, 201 |
| writes a second | 36,200, 36,300, 36,700 | 34,600, 34,400, 34,700 |

We did not find out why two of the earlier commit's p99s are so high, so we claim only that the p99 is no worse.
