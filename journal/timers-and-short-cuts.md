# One timer for parked sockets, and the decoder's short cuts

Topic: Latency and load

Both were first written for 1015f4a9, which never landed. Here each was measured by itself, on 4 cores of a busy machine.

## Timers

**Problem.** A parked socket had two of Go's timers: its alarm, and the read deadline inside package `net`. Whenever a timer that was reset falls due, Go goes through all the others of its core,
and the log's reader has such timers every millisecond. Go's timers were 6.8% of a node's profile at 8,000 tx/s on PostgreSQL.

Now the gateway keeps one heap of deadlines behind one timer. A request puts its socket's deadline off, but leaves the alarm, which is set again when it rings early. Package `net` gets the deadline only when a read must wait.

Three alternating runs of 16 s, with 12,500 users at 4,000 tx/s on the stand-in, and no bulk update:

| | a timer each | one timer |
|---|---|---|
| going through timers, of the profile | 1.7%, 0.9%, 1.3% | no sample |
| the node's cores | 0.71, 0.67, 0.68 | 0.71, 0.71, 0.70 |
| deliveries a second | 7,540, 7,320, 7,130 | 7,400, 7,620, 7,670 |
| p99, ms | 18.5, 12.8, 6.5 | 13.4, 8.2, 10.8 |

**The scans are gone, but neither the cores nor the p99 show it at this load.** We kept it because a scan grows with the sockets, and holds up whatever its core would run next.

Distrust a profile's shares here. Like runs gave the stream's reader from 0.13 to 2.95 s, with the same total. We suspect that the profiler's samples fall in step with the reader's pause of 1 ms.

## Short cuts

**Problem.** For each value, `value.Stored` looked its type up in several maps before it reached the parser. Ten common types now go straight there, and anything that fails takes the general way.
A test compares the two ways for every type, on mutated texts.

| `BenchmarkDecoder`, three alternating runs | before | after |
|---|---|---|
| a commit of two rows, µs | 5.6, 5.8, 5.7 | 3.3, 3.3, 3.0 |
| one of 40,000 rows, ms | 29, 31, 28 | 19, 19, 17 |
