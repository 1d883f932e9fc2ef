# The audit log, inspect and spans

Topic: Clients and sign-in

A trial of 0.3.0 found that nothing recorded who read what, and that support could not look at one user without that user's token. With 100 subscriptions
waiting, `status` said that all was well. With the database down, it listed each node as behind, and never named the database.

## Who knows what a user waits for

The engine has the queries and their costs, but only the user's own runner may read them. That runner is what is stuck when somebody asks.

| Option | Why not |
|---|---|
| Ask the engine alone | It answers once the trouble is over. |
| Keep each query's text in the gateway | That list has no pointer now, and would get 600,000 for the collector to follow. |
| **The gateway keeps only those that await a first result** | Chosen. The list is nil on a settled connection. The engine is asked for the rest, and has a second to answer. |

The same list feeds the histogram, the count of overdue subscriptions and the spans. A histogram alone would miss the worst case, since a result that never comes is never observed.
A wait for a position that the client named is left out of both, or any client could raise the alert. So is one behind the client's own unread output.

The time on commits is sampled 256 times a second for a whole node, which says nothing about one user. So `inspect` shows the query's mean, and says so.

## The audit log

Its writers include the engine's workers, so it must not block. Refusing service when the log fails is what some audit logs do, and the task ruled that out.
Lines are appended to a buffer of 16 MiB, which one goroutine writes every 50 ms. What a full disk did not take goes first the next time, so no line stays torn.

A query's error can quote a value, as `invalid input syntax for type integer: "…"` does. So a refused subscription has only its SQLSTATE. An HTTP request is served by a
client of the node's own gateway, and would have been logged as coming from loopback, so that connection carries its request's address.

## Spans

The engine imports no tracing. A traced subscription carries two times for it to fill in, and the gateway makes the spans afterwards. OpenTelemetry 1.48 would have raised
`golang.org/x/text`, whose tables decide answers, so this is 1.47.

## What they cost

One node on the stand-in, on three cores of a busy machine, took 2,000 users with 5 queries each, and then 600,000 deliveries. These are its CPU times in three rounds, in which the variants took turns.

| | µs a subscription, with a fifth of a sign-in | µs a delivery |
|---|---|---|
| Before | 119, 113, 107 | 4.08, 3.93, 3.88 |
| Both off | 119, 96, 106 | 4.15, 3.85, 3.82 |
| Audit log | 116, 123, 121 | 3.90, 3.67, 3.60 |
| All spans | 143, 142, 149 | 3.98, 3.82, 4.12 |

So the audit log adds about 10 µs and 280 bytes to a subscription, and spans about 35 µs. Neither touches a delivery. The binary grows by about 5 MB.

A tenth of `slice` fits three cores: `fanlight bench --workload workloads/tallyhouse --size slice --set users=25000 --set regions=250 --tps 2000 --nodes 1 --node-cores 2 --postgres BIN --duration 19s`.
That is 3,000 subscriptions and about 3,200 deliveries a second. The database, the clients and the receiver of spans shared those cores. The variants took turns, and every run's audit found nothing wrong.

| | the node's cores | p99, ms | written in a run |
|---|---|---|---|
| Both off | 0.409, 0.417, 0.424 | 31, 22, 23 | |
| Audit log | 0.400, 0.409, 0.414 | 29, 13, 15 | 1.6 MB |
| All spans | 0.411, 0.423, 0.416 | 11, 34, 20 | 2.5 MB |

Neither cost shows: the CPU is within 3%, and the shared cores decide the p99. The whole of `slice` was not run with them.
