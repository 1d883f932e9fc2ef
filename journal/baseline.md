# The baseline

Topic: Foundations

The first commit that does the whole job is `f097cb1cda3b9647cde31ee07246f8de843fe16e`. Later versions
are measured against it.

```sh
go build -o fanlight ./cmd/fanlight
./fanlight bench --workload workloads/tallyhouse --size slice --nodes 1 --duration 65s --json
```

These runs were on one 32-core AMD EPYC virtual machine that ran nothing else, with the stand-in, the
node and the clients all on it, and no TLS. They alternated with runs of `545ba1f`, each with a fresh
seed. Every run had 30,000 subscriptions, about 4,833 child windows, and nothing wrong, reset or refused.

| commit | tx/s | p50 ms | p99 ms | p99.9 ms | bulk ms | engine cores | bytes a delivery | peak MiB |
|---|---|---|---|---|---|---|---|---|
| `f097cb1` | 17,059 | 29.4 | 612 | 1,443 | 1,704 | 2.80 | 77 | 6,640 |
| `f097cb1` | 20,031 | 5.9 | 159 | 321 | 374 | 2.61 | 77 | 6,233 |
| `f097cb1` | 20,000 | 5.1 | 133 | 268 | 349 | 2.60 | 77 | 5,396 |
| `545ba1f` | 20,000 | 3.8 | 63 | 234 | 78 | 2.50 | 77 | 4,859 |
| `545ba1f` | 20,001 | 4.6 | 72 | 301 | 87 | 2.51 | 77 | 4,855 |
| `545ba1f` | 20,000 | 3.5 | 56 | 253 | 84 | 2.39 | 77 | 4,852 |

The first run does not count: the primary fell short of its rate, and the machine waited for its host's
CPUs about four to eleven times as long as in the other runs. With it, the baseline's range is wider
than the gain. Without it, the p99 fell from 133 and 159 ms to between 56 and 72.

Much of the gain on the bulk transaction is the stand-in's, which now sends it while it runs. See
[large transactions](large-transactions.md).

## Against `e4098c9`

The same command, on the same kind of machine, alternately. Every run had a limit of 270 s, which was a guess. All three runs of the
baseline reached it, and their output was lost, so **this comparison has only one side**. Whether they were slow or stuck is not known.

| commit | seed | tx/s | p50 ms | p99 ms | p99.9 ms | bulk ms | engine cores | bytes a delivery | peak MiB | CPU-seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| `f097cb1` | | stopped | | | | | | | | 8 |
| `e4098c9` | 3415832526 | 20,000 | 3.3 | 37.4 | 59 | 65 | 1.84 | 78 | 3,604 | 54 |
| `f097cb1` | | stopped | | | | | | | | 5 |
| `e4098c9` | 3470189329 | 20,000 | 2.8 | 9.9 | 49 | 63 | 1.68 | 78 | 3,607 | 4 |
| `f097cb1` | | stopped | | | | | | | | 6 |
| `e4098c9` | 2736285872 | 20,000 | 2.9 | 8.5 | 45 | 55 | 1.75 | 78 | 3,601 | 2 |

The finished runs took 121 to 128 s, and had 30,000 subscriptions, 3,750 child windows, and nothing wrong, reset or refused.

One later run of the baseline, on a 32-core machine shared with other work, ended in about 150 s with nothing wrong: p50 5.5 ms,
p99 115 ms, p99.9 228 ms, bulk 303 ms, 2.35 cores and 5,405 MiB, with seed 1645950883. That is close to its runs above, but
it did not alternate with anything. Repeat the comparison with a longer limit, and keep the log of a run that is stopped.

## `a50bb32` against the release, `4179e33`

The same command, alternately, on a 32-core EPYC of family 25, each run with a fresh seed. On PostgreSQL 18, each started from a copy of one seeded
database. Nothing was reset or refused. Only the last run of each table was audited: none wrong of 175,708 and of 129,058 results.

| on PostgreSQL | p50 ms | p99 ms | p99.9 ms | bulk ms | first result p99 ms | engine cores | sender's cores, user + kernel | CPU-seconds withheld |
|---|---|---|---|---|---|---|---|---|
| `4179e33` | 4.4 | 156 | 232 | 254 | 4.7 | 2.26 | 0.24 + 0.53 | 19 |
| `a50bb32` | 5.7 | 79 | 166 | 180 | 7.4 | 2.24 | 0.22 + 0.56 | 8 |
| `4179e33` | 4.1 | 97 | 159 | 171 | 4.0 | 2.03 | 0.24 + 0.49 | 2 |
| `a50bb32` | 5.9 | 115 | 168 | 186 | 6.6 | 2.27 | 0.24 + 0.57 | 11 |
| `4179e33` | 4.3 | 372 | 410 | 420 | 4.3 | 2.08 | 0.25 + 0.53 | 23 |
| `a50bb32` | 7.1 | 122 | 179 | 222 | 8.9 | 2.21 | 0.26 + 0.54 | 65 |

| on the stand-in | p50 ms | p99 ms | p99.9 ms | bulk ms | engine cores | peak MiB | CPU-seconds withheld |
|---|---|---|---|---|---|---|---|
| `4179e33` | 4.1 | 48 | 105 | 123 | 1.90 | 3,597 | 204 |
| `a50bb32` | 3.1 | 31 | 78 | 98 | 1.90 | 3,926 | 10 |
| `4179e33` | 3.0 | 17 | 55 | 61 | 1.84 | 3,612 | 2 |
| `a50bb32` | 2.9 | 13 | 52 | 66 | 1.80 | 3,907 | 1 |
| `4179e33` | 3.3 | 23 | 61 | 66 | 2.00 | 3,610 | 12 |
| `a50bb32` | 3.7 | 37 | 81 | 65 | 2.04 | 3,878 | 83 |

- **The p50 on PostgreSQL is 1.6 ms worse** by the medians, where 1 ms was allowed, and first results are 3 ms slower. The stand-in shows neither. These
  runs do not separate the fence from the held-back reads.
- **No gain in p99 is shown.** On both databases the new median lies inside the old range.
- **The engine's cores did not fall**, where the target was two thirds. Nor did the sender's, which [holding reads back](sender-headroom.md) was meant to spare.
- A node takes about 300 MiB more on the stand-in.
