# Where the time goes after a bulk update

Topic: Latency and load

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree. Only the changes to `internal/live` were taken.*

**Problem.** At `slice` on PostgreSQL, the 40,000-row update's last delivery took 214 to 394 ms, and its bystanders 200. On the stand-in we had seen 100 and 25.

**Method.** A build with probes recorded each stage, visit, yield and step, in the node and in the clients. It ran `slice` at 20,000 tx/s on PostgreSQL 18, with one node
of 4 cores, on a machine of 32 that ran nothing else. The update came every 4 to 20 s. These runs were not audited.

## What we found

| suspect | finding, from 19 updates of b3c56ee2 unless stated |
|---|---|
| The clients | No. They add 1 to 5 ms. |
| Locks in the pool | No. All of a node's waits for locks were 0.45 s in 15, at 12,000 tx/s. |
| Promotion | No. It takes the costliest users first, at 80 µs each, but they have to be visited anyway. |
| The sender | Yes. It sent the commit after 2 to 14 ms twelve times, and after 28 to 92 seven times. It is as late for all commits in the half second before. |
| A collection, or touching huge pages | Sometimes. An update that met a collection took 400 ms. Two paid 127 and 215 ms for pages. |
| **A burst of commits** | Yes. Writers wait for the update's row locks, and then catch up. The slowest updates were followed by 28,000 to 37,000 tx/s, in later runs. |
| **The pool's shares** | Yes. Each of three later ranks earned a quarter of all before it, and runners a fifth. That leaves narrow commits 41% of the pool, which a burst exceeds. |
| **The kernel's run queue** | Yes. In one later run on a quiet host, the node's threads waited 6 to 23 ms for a core in four updates that ended after 121 to 156 ms. In the fifth they waited 437, and it ended after 364. |

The stand-in has neither row locks nor hundreds of processes. `--node-cores` only bounds a node's threads, and reserves nothing. Outside a cgroup, Linux
shares cores between sessions first. Each of PostgreSQL's 400 backends is one, while the node, the clients, the writer and the audit share another.

## Changes

| kept | why |
|---|---|
| A wide commit earns no share in its first 250 ms | Its last user waits for all the work in either order. |
| Promoted users get as much time as the ranks before them | They wait for ordinary commits, and were the latest of those. |
| Runners owe at most one turn each | They had no share through two whole updates, probably for their debt from signing in. |
| A worker yields only if fewer than two cores are free | A yield wakes another thread, and with idle cores nobody waits for it. |
| Parked sockets share one of Go's timers | Go's scans of 25,000 timers were 2.2% of the node's time. |
| The log is searched from its end; `Lag` counts before it tells users apart | Those were 0.2% and up to 1%. |
| `bench --node-priority` | It changes the method and not the product, so it is off by default. |

Five ways took turns, update by update, in six runs. The host withheld 205 to 674 CPU-seconds from four of those, so **the table shows direction at best.**
The figures are medians of 8 to 11 updates. "Late" counts other deliveries that took over 20 ms from their commit, or from when the engine had the update if that was later.

| | from the engine to the last step, ms | late | wait for a core, ms |
|---|---|---|---|
| as before | 288 | 13,541 | 307 |
| the 250 ms, and fewer yields | 205 | 9,270 | 246 |
| those, and a yield every 250 µs | 257 | 7,049 | 135 |
| those, and routing only every 8 ms while wide visits wait | 115 | 4,020 | 30 |
| those, and more for promoted users and less for runners | 199 | 7,102 | 302 |

- Frequent yields seemed to halve the log's delay in the node, but make smaller batches, and so more visits. We dropped that.
- Paced routing looks best, but its updates met the least contention. On the quiet host it saved a tenth of the narrow visits, and added 3 ms to each. [A quieter trial](a-dammed-stream.md) showed no gain.
- Less for runners saved about 15 core-ms, at the cost of first results. We dropped that.
- On 13 shared cores at 12,000 tx/s, with four updates each, the last step came 171 to 281 ms after the engine had the update. It was 117 to 318 with a kernel time slice of 100 µs,
  128 to 395 with the node in its own session, and **61 to 95** with that session at a niceness of −15. Only the last needs a privilege, and only it shows a gain.

## Result

All the kept changes and [series](series.md) then took turns with 03f362a5, for 42 s each, with the update every 20 s. Both builds had the probes.
Only the last run was audited, and none of its 94,662 results was wrong. **No gain in the p99 is shown:** on a quiet host it is 81 and 75 ms, against 72.

| run | build | CPU-seconds withheld | p99, ms | last delivery | bystanders | engine cores |
|---|---|---|---|---|---|---|
| 7 | before | 1 | 72 | 285 | 131 | 2.03 |
| 3 | before | 151 | 271 | 518 | 550 | 2.06 |
| 5 | before | 350 | 133 | 451 | 228 | 1.96 |
| 8 | after | 1 | 75 | 252 | 151 | 2.09 |
| 2 | after | 3 | 81 | 275 | 135 | 2.03 |
| 4 | after | 236 | 229 | 584 | 227 | 2.06 |
| 1 | after, with `--node-priority` | 18 | 97 | 271 | 219 | 2.13 |
| 6 | after, with `--node-priority` | 181 | 48 | 153 | 58 | 2.09 |

Two updates are too few. In run 7 the engine had both after 15 ms. In run 2 one waited 48 ms in the fence, and in run 1 the sender took 38 and 77.

We had expected the order of visits to decide the bystanders' wait. **But a burst fills the node in any order.** In run 8's worse update, 33,000 tx/s came for 220 ms.
Narrow and crowded visits took 299 core-ms, routing 54, and the update's own users 246. Workers left 218 to the log and to runners. That is 3.7 of the 4 cores,
of which the kernel withheld 1.1. Without the updates' own windows, the quiet runs' p99 was 18 to 26 ms.

So the floor for the last delivery on 4 cores is about 20 + 210 / 1.9 = 130 ms with no burst, and a burst of 38,000 tx/s leaves no spare core at all.
With 8 cores, three updates of b3c56ee2 ended 26, 41 and 43 ms after the engine had them. On 4, we went on to try [paced routing and a change to the fence](a-dammed-stream.md).
