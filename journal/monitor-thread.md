# A tenth of a node's CPU was Go's monitor thread

Topic: Latency and load

## How we knew

At `slice` with TLS, a node's process used 60.5 CPU-seconds in 30 s, and Go's profile added up to 51.9.
`perf` showed the gap: `runtime.sysmon`, which Go's profiler does not sample. By `/proc/PID/task/*/schedstat`
that thread woke 8,800 times a second and used 0.21 cores. Each short sleep cost 24 µs on this virtual machine.

The monitor sleeps once all processors are idle. Any system call that goes through the scheduler wakes it, and it
then polls every 20 µs plus the timer's slack. A node goes idle and is woken by a batch of the log about once a
millisecond, so the monitor polled for nearly as long as the node worked.

## Options

The figures are from single runs of `fanlight bench --size slice --nodes 1 --node-cores 4 --tls`, over 5 s each, on a
shared machine.

| option | the monitor's cores | |
|---|---|---|
| as it was | 0.21 | |
| Write to clients without telling the scheduler | 0.21 | Our first guess, since those are 93% of the reads and writes. One announced call in each millisecond is enough to keep it awake. |
| Raise that thread's timer slack to 1 ms | 0.03 | Only a privileged process may set another thread's slack, and nothing names the thread. Raising it for all threads would delay Go's own short sleeps. |
| Keep one processor from ever being idle | not built | It depends on the runtime's internals, and never lets an idle node rest. |
| Make every frequent call without telling the scheduler | 0.02 | Chosen. |

The frequent calls were the clients' reads and writes, the peers' and the replication stream's, and the reader's pause
between batches, which was a `select` and two `setsockopt`s. None of them need block, so `internal/base/nonblock` makes them
directly and waits in Go's poller. The pause is now a timerfd. The log's file and new connections still make
ordinary calls, which cost little because they are rare.

## What it costs

- A resting monitor is later to preempt a long goroutine, and to take the processor of a call that does block. We
  feared for the p99, and saw no harm: see the runs in [socket writes](socket-writes.md#on-a-whole-node).
- The collector cannot stop a goroutine amid such a call, so each moves at most 256 KiB.
- The gain is easy to lose, and no test guards it, since tests assert no speed. Look at the thread's `schedstat`.
