# Rare cases that left the manual in 0.3.0

These passages were true at 0.3.0, and too detailed for most readers. Each stands word for word under the title of its page, which keeps the rule.
[The manual](manual.md) says why cases go here.

## The benchmark and its audit

Progress goes to standard error, and the figures to standard output. The audit of a large run takes minutes, so the
figures that do not depend on it are also logged before it.

| flag | effect |
|---|---|
| `--tps N` | Replaces the size's rate |
| `--merge` | Has every connection ask for `merge`. A delay then runs from a merged step's first commit, and can be understated. The figures of timed transactions then mean nothing |
| `--users N` | Signs in only that many of the size's users, drawn at random. The tables and the writes stay the same |
| `--set NAME=N` | Replaces a variable of the size. At Tallyhouse's `slice`, `--set sample=10` doubles the users on the same rows |
| `--with DIR` | Runs an [addition](../workloads/README.md#additions) too, such as one row that 100,000 subscriptions watch. Its deliveries count like any others |
| `--timeline FILE` | Writes [each second's figures](../docs/internals/bench.md#the-timeline) |
| `--at-once` | Signs all users in at the same moment, in place of 64 at a time in each worker |
| `--postgres BIN` | Starts a throwaway PostgreSQL at its default durability, from that directory of programs |
| `--fault EVENT@TIME[+LENGTH]` | Causes [a fault](../docs/internals/bench.md#faults) in one of its own nodes, or in the database |
| `--seed N` | Fixes the random draws |

| flags | database | nodes |
|---|---|---|
| none | a stand-in of its own | `--nodes` of its own, each on at most `--node-cores` cores, with TLS to the clients if `--tls` is given |
| `--db URL` | that one. It runs `setup`, and undoes it at the end unless it was there before or `--dir` is given | its own |
| `--db URL --url URL,…` | that one | those at `--url` |

- `--db` must log in as a superuser, since it creates tables, acts as each user and reads the log. The workload's
  tables stay in the database. If they are all there at the start, they are used as they are. A table
  `fanlight_workloads` records what was seeded, so that another size is refused.
- `--node-cores` reserves no cores, so a burst in the database delays the nodes too. `--node-priority` has Linux run them first, as on machines of
  their own. It needs root, and the report has it as `node_priority`. Compare only runs that agree in it.
- `--dir DIR` keeps the data and each process's log. A later run with the same `DIR` skips the seeding.
- A running cluster needs `--jwt-secret` (or `FANLIGHT_JWT_SECRET`), and `--admin URL,…` for the figures that come from
  its metrics. `fanlight dev --json` prints both. An admin password goes in the URL, as `http://:PASSWORD@HOST:PORT`.
  `--ca FILE` trusts a private certificate.
- If a process that `bench` started dies by itself, the run ends with that process's log. Nodes given by `--url`, and the
  database given by `--db`, may fail and restart during a run.

**A run**

1. Load `prelude.sql` if it is missing, then the schema and the seed. Start the nodes, and take the audit's copy.
2. Start the weighted transactions. They are open-loop and evenly spaced, on up to 512 connections.
3. Sign every user in, one connection each, through the public Go client, and without `merge` unless `--merge` is given.
4. Start churn, and wait for `--warm-up`.
5. Measure for `--duration`. The times of timed transactions count from here.
6. Stop the writes, bring every user online, wait until all have the last commit, and audit.

A script's statements are prepared as with `pgbench -M prepared`, and sent in one round trip. A user's `sub` is always a string.

**The figures**

| field | meaning |
|---|---|
| `users`, `subscriptions` | Those that got a first result in step 3 |
| `missing` | Subscriptions that got none |
| `sign_in_s`, `sign_in_attempts`, `sign_in_most_attempts` | How long step 3 took; the connections that a user tried, on average and at most |
| `sign_in_refused`, `sign_in_stale` | Refusals and stale marks before the measurement |
| `windows`, `child_windows` | `fanlight_windows` and `fanlight_child_windows` of all nodes, after step 3 |
| `tps`, `target_tps` | Transactions confirmed a second, and the rate asked for |
| `tx_retried`, `tx_failed` | Deadlocks and serialization failures, which are tried up to 10 times; transactions given up |
| `deliveries_per_s` | Deliveries that arrived during the measurement |
| `moves_per_s` | Users who went to another [screen](../workloads/README.md#screens). It falls short of the workload's rate if most are waiting for first results |
| `p50_ms`, `p99_ms`, `p999_ms`, `max_ms`, `samples` | The delay of every delivery of a commit made during the measurement, however late it came. The replay after a cut that churn made is left out. Any other replay counts |
| `bulk_max_ms`, `bulk_deliveries`, `bulks` | The longest delay and the most deliveries of a timed transaction, and how many reached anyone. Its commit is taken to be the one with the most deliveries while it ran |
| `bulk_others_max_ms` | The longest delay meanwhile of a user whom that commit did not touch |
| `stages` | For each `stage` of `fanlight_stage_delay_seconds`: `p50_ms` and `p99_ms` over commits, estimated from buckets that are 41% apart, and `large_ms`, the mean of the large commits. A node that restarts spoils them |
| `timed` | The same for each timed transaction, by its script's `name`: `deliveries`, `last_ms` and `others_max_ms`, as the most of any run and for each of its `runs`. Those of additions are only here, and not in `bulk_*` |
| `first_result_p99_ms`, `first_results` | From subscribing on an open connection to the first result, refusals included |
| `queries` | The same for each subscription's `name`, with `first_result_p50_ms`, the slowest first |
| `resume_p99_ms`, `resumes` | From dialling again until the client is where the others were at that moment |
| `resets` | Whole results other than a subscription's first |
| `refused` | Refusals of a connection or a subscription. One that failed for good counts even in warm-up. A connection that a stopping node sends away counts only as lost |
| `disconnects`, `stale` | Lost connections and stale marks that churn did not cause. A live user who [moves](../docs/operations/running.md#where-clients-go) loses nothing, and its replay counts as delay |
| `audited`, `confirmed`, `wrong` | Results compared with the plain executor; those also compared with the primary; subscriptions and connections with a fault |
| `final_results` | The subscriptions that were open at the end. The primary is asked about each |
| `faults`, `losses`, `node_connections` | See [faults](../docs/internals/bench.md#faults) |
| `engine_cores` | The growth of `process_cpu_seconds_total`, summed over the nodes, a second. It includes answering the benchmark's scrapes |
| `node_peak_rss_mb` | The highest `process_resident_memory_bytes` of any node, in MiB, read twice a second |
| `db_connections` | The highest sum of `fanlight_db_connections`. Under faults it can overstate what the database holds, since a node that is cut off counts connections that have ended |
| `bytes_per_delivery` | All bytes that the clients' sockets read, with TLS, first results and progress marks, by deliveries |
| `clock_error_ms` | The most by which a delay can be wrong because clocks differ |
| `client_cores`, `client_load`, `client_lag_p99_ms` | The workers' CPU; the busiest one's share of its machine's cores; how late a worker's own timers fire |
| `valid`, `invalid` | Whether the run counts, and why not. It needs nothing `missing`, `refused`, reset or `wrong`, 99% of the rate, a `client_load` of at most 0.8 and a `client_lag_p99_ms` of at most 10 |

The figures from the nodes' metrics are `null` for a running cluster without `--admin`.

For these, `took_s` is the database's part, and `ready_s` the time from then until each node serves a later commit.

On a running cluster, cause the faults yourself. Either way, `losses` lists each time that users lost a node:

| field | meaning |
|---|---|
| `node`, `at_s`, `users` | The node's URL, the first user's loss, and how many followed within 10 s of each other. Users whom a node sends away count too |
| `p50_ms`, `p99_ms`, `max_ms` | Their waits. Each runs from the last that any user of the worker heard from that node, until the user is where the others were when it reconnected |
| `attempts` | The most connections that one of them tried |
| `phases_p99_ms`, `tls_resumed` | The parts of their waits: `noticing`, which lasts until the attempt that worked began, then `tcp`, `tls`, `upgrade`, `sign_in` and `replay`. How many resumed their TLS session |
| `others_p99_ms`, `others_max_ms` | The delays of the users who kept their nodes, until the last wait ended and for at least 5 s. After the reader is lost, the maximum is everyone's pause |

**The timeline**

`--timeline FILE` gets a line of JSON for each second of the primary's clock, before the audit begins. A delivery belongs
to the second of its commit. Delays are rounded up by at most 7% or 0.07 ms, and the first and last seconds are partial.

| field | meaning |
|---|---|
| `second`, `unix` | Counted from the start of the measurement; Unix time |
| `samples`, `p50_ms`, `p99_ms`, `max_ms` | That second's deliveries |
| `in_tail` | How many of them were as slow as the whole run's p99, or slower |
| `node_p99_ms`, `worst_node` | The p99 of each node's clients, in the order of `--url`; the node with the highest |
| `worker_p99_ms`, `worst_worker` | The same for each worker's clients. The log lists the workers' addresses in order |
| `node_cores` | Each node's use of CPU, in the order of `--admin` |
| `worker_lag_ms` | The most that each worker's own timers were late |
| `committed`, `tx_max_ms` | Transactions confirmed; the longest that a weighted one took |
| `timed` | The timed transactions that were confirmed |

A slow node raises one `node_p99_ms` and every worker's. A slow client machine does the opposite, and shows in its
`worker_lag_ms`. If all are slow, look at `tx_max_ms` for the primary, and otherwise at the node that reads the log.

The clients run in worker processes, each with as many users as its limit on open files allows, and at most 19,900. With `--at-once`, allow three files for a user.
Each has users of every node. `bench` starts enough of them by itself. To use other machines, start the workers there:

A worker is sent URLs, tokens, queries and churn rates, and runs no commands. Each side proves that it knows the secret,
but the link is not encrypted and carries tokens and results, so keep it on a private network.

Before and after the run, 50 round trips bound each worker's clock against the database's. Delays get the smallest
correction within those bounds, which is none on one machine. Clocks are taken to drift evenly in between.

Real clients do not share a heap, so a worker collects its garbage only after 512 KiB for each user. A long run
takes that much more memory, up to two thirds of the machine.

## The test of cost

**What it generates**

| | |
|---|---|
| Schemas | A tree of four tables with about 60,000 rows, tags and followers. Keys are `bigint`, `uuid` or `text` |
| Data | One tenant has 60% of the rows. Parents, owners, tags and states are all uneven |
| Policies | `tenant`: a claim, a subquery or a helper. `parent`: the parent must be visible. `row`: the owner, those it is shared with, or an admin |
| Queries | 12 shapes: lists, joins in each direction, `EXISTS`, `NOT EXISTS`, `OR`, nested results, totals and rankings |
| Spellings | Plain, with a redundant tenant filter, with tables and conditions in reverse, with `IN`, with `JOIN`, and with the policies' names in reverse |
| Subscribers | Five pairs, from an admin to someone who owns almost nothing. The two of a pair have the same parameters |
| Commits | Inserts, updates and deletes of one or two rows in each table that the query or its policies read |

Every spelling's first result must equal PostgreSQL's.

**The bounds**

Rows are the growth of `fanlight_rows_looked_at_total`, and bytes that of `fanlight_window_bytes`.

| check | bounds | by |
|---|---|---|
| `first` | Rows for the first of a pair, who may build what is shared | 8 for each row in the query's tables |
| `open` | Rows for the second | 3,000, and 8 for each search, index entry and row that PostgreSQL needs for its cheapest spelling |
| `bytes` | Bytes for the second | 256 KiB, and 4 times the result |
| `idle` | Rows for a commit that changes no result | 100 a subscriber |
| `change` | Rows for one that does | 100 a subscriber, and 100 for each row of a result that changes |
| `spelling` | Rows and bytes of each spelling | 3 times those of the cheapest, and 3,000 rows or 64 KiB |

A commit that fails is undone and made again, and the second time counts. That excuses a window that refills its reserve.

## The client protocol

- A **subscribe** starts at a position that holds every commit which the primary had confirmed when the node read the request, under any `synchronous_commit`. So its first result waits for the cluster's next heartbeat, which it brings forward. Other requests pass it meanwhile, and after a refresh it also holds every commit confirmed before that. After 5 s it ends with a time to retry.

- **await** asks for a progress record as soon as the connection is at or past the position, instead of within a second. To read your own write, commit, ask the database for `pg_current_wal_insert_lsn()`, and await that. The node sends progress again after the next heartbeat, which it brings forward unless the position is over a second old. Await again every 50 ms until the results are [fresh as of](../docs/reference/protocol.md#staleness) a time after the commit. A position alone does not do: after a failover it may be of a later history than the client's, and under `synchronous_commit = off`, `pg_current_wal_lsn()` may lack the commit.

| | |
|---|---|
| `expired` | The client's position is older than the node's history, which is 60 seconds by default. A client that stays connected gets it only if it falls behind by [more than the node has memory for](../docs/internals/architecture.md#who-does-the-work). |

On PostgreSQL there are two kinds of span in which a subscription's answer is not known:

- A node knows only between which commits the schema, a policy, a grant, a role or a setting changed. The subscriptions that depend on it get nothing from those commits, neither rows nor an error.
- After a table is published or rewritten, the nodes [copy it](../docs/guide/migrations.md#copying-a-table). Those that read the table wait for the copy.

At the first commit after the span, each gets a reset or its error. All other subscriptions keep every step. If the connection moves on inside the span, a **stale** item names those that it leaves behind. For a copy that happens at once. This is the one exception to the rule that all subscriptions move together.

- Keep its rows, and show them as stale. They were right at the position that the connection had before the first such item, and later steps and progress say nothing about them.
- It gets no update. Its next item is a reset, which makes it live again, an end, or another stale item, which changes nothing.
- Resume it like any other, with its cursor and the connection's position. The cursor record after the stale item tells the next node to ignore its hash. If that node knows the answer at that position, the subscription stays stale through the replay, and is reset at the present. So does any that is past a [limit](../docs/reference/limits.md#limits-of-a-query) at that position: it then ends, or gets the reset `expired`.
- If the others are reset meanwhile, it stays stale when the reason is `expired`. For any other reason its rows must go, so it gets an end with 55006 and a time to retry.
- A new subscription whose answer is not known gets nothing until its `initial` reset.

A bad token closes the connection with 28000, and so does the current one at the moment that it expires. If more than 256 KiB of output are still on their way then, the node drops them and resets the socket, and the next hello with that token gets the 28000.
So on a slow link, refresh in time even while a batch is arriving. Earlier output keeps coming only for a token of the same user: one with the same `iss`, `sub` and role, or without a `sub`, the same claims apart from the four below.

| the client sees | both libraries do |
|---|---|
| 1.4 s of silence | It pings. A node whose primary is down sends no progress, but it answers, and keeps its clients. |
| no answer in 0.4 to 0.8 s | If it has another URL, it dials that. It moves if the link opens before its own node speaks. |
| no answer in 1.4 s | It leaves, and avoids that node for 3 s if it has others. On a slow link it waits for four round trips. |
| a broken connection | It goes to another node at a random time within 0.4 s. |
| a failed attempt | It waits, and tries the node that has failed least. The wait is the client's, whatever its number of URLs. It doubles from 0.1 s to 0.5 s, and to 2 s once all have failed, with jitter. |
| an attempt with no answer | It keeps that for 45 s, since it may be in a busy node's queue. It starts another beside it after 1 s, or 3 s if it has never been served, and then after twice as long each time, up to 10 s. Each wait is up to half as long again. The first to open gets the hello. A browser makes one attempt at an address at a time, so with one URL it keeps each for three times that wait, doubled for each that has run out, up to 45 s. |
| stale results, and a pong that is not ready | About every 3 s it [looks at another node](../docs/reference/protocol.md#moving-to-another-node), and moves there if that one is ready. If the pong says to stay, it looks about every 30 s, and if it says to hold, not at all. |
| a close with a time to retry | It avoids that node for that long, and tries any other first. The node has already added jitter. |
| a close with none | It gives up, unless the code is 28000 and it can get another token. |

| | | |
|---|---|---|
| SQL and parameters of a connection, with 32 bytes more for each parameter | 63.5 MiB | reject, 54000 |
| the same of a user on a node | 127 MiB | reject, 54000, or close, 57P03, for a resume |
| the same of a node, with the requests that are arriving, beyond 64 KiB a connection | 384 MiB | reject, 53000, or close, 57P03, with a time to retry |

Below 5,120 files it keeps 256 for itself, or a quarter if that is less.

## Running a node

On Linux, set transparent huge pages to `madvise` or `always`. With `madvise`, a node that may use 3 GiB or more asks for them once its heap passes
256 MiB. That saves some CPU, and takes up to about 0.5 GiB more memory. The 16 GiB that it reserves for this are only addresses.

Two commands share a variable only if they mean the same by it. So `token` signs with the node's
`FANLIGHT_JWT_SECRET`, but `dev` reads `FANLIGHT_DEV_DB` and not `FANLIGHT_DB`. The nodes that `dev`
and `bench` start inherit limits from the environment, such as `FANLIGHT_MAX_RESULT_ROWS`.

Its connections may take a 64th of the limit on open files, from 16 to 512. Past that, a new one closes the one that has been idle longest.

| Is it keeping up? | Meaning |
|---|---|
| `fanlight_ready` | 1 while the node has caught up and its tables are fresh. |
| `fanlight_overloaded` | 1 while its deliveries are [so late](../docs/operations/running.md#where-clients-go) that it is not ready. |
| `fanlight_waiting_handshakes`, `fanlight_handshake_wait_seconds` | Handshakes that wait for a core, and a histogram of how long they did. |
| `fanlight_staleness_seconds` | How far behind the database the node's tables may be. It is 0.1 to 0.4 when all is well. |
| `fanlight_commit_delay_seconds` | A histogram of the time from a commit until the `stage` `applied` or `delivered`. It includes the difference between the database's clock and the node's. |
| `fanlight_shard_lag_seconds` | How far [routing, or the longest wait for a worker](../docs/internals/architecture.md#who-does-the-work), is behind the node's log. |
| `fanlight_waiting_runners` | Users whose subscribe, resume or catch-up waits for a core. |
| `fanlight_wide_commits_total` | Times that a shard found a commit to reach so many users that others go ahead of them. |
| `fanlight_foreseen_commits_total` | Large commits whose changes were grouped for routing while they were open. |
| `fanlight_hand_overs_total` | Times that a user's share of a commit took so long, or had to wait, that it left the pool of workers. |
| `fanlight_engine_refusals_total` | Connections and subscriptions told to try again. |
| `fanlight_rows_looked_at_total` | Rows that windows and their policies have looked at. A row counts once for each operator that handles it. |
| `fanlight_window_rebuilds_total` | Times that a user's windows were computed afresh after an error. |
| `fanlight_plan_changes_total` | Times that a live window outgrew its [plan](../docs/guide/scaling.md#plans) and moved to another. |

| Clients | Meaning |
|---|---|
| `fanlight_connections`, `fanlight_subscriptions` | Those that are open. |
| `fanlight_windows`, `fanlight_child_windows` | Live windows, and those of them that inherit. |
| `fanlight_summaries` | Ranges whose [totals](../docs/internals/architecture.md#shared-work) are kept once for all users. |
| `fanlight_window_bytes`, `fanlight_window_limit_bytes` | About what windows and summaries hold, and `--max-windows-mib`. Alert at three quarters, where [refusals start](../docs/reference/limits.md#when-a-node-is-full). |
| `fanlight_tables_copying` | Tables that are [being copied again](../docs/guide/migrations.md#copying-a-table). Subscriptions that read them are stale meanwhile. |
| `fanlight_steps_delivered_total` | One for each result that a step updates or resets. |
| `fanlight_sent_bytes_total`, `fanlight_socket_writes_total` | Output, with its framing. |
| `fanlight_backlog_bytes` | Output that sockets have not yet taken. |
| `fanlight_acknowledged_lag_bytes` | A histogram of how far clients are behind what they were sent, in bytes of the database's log. |
| `fanlight_resumes_total` | Connections that opened with a position to continue from. |
| `fanlight_resets_total` | Whole results sent, by [`reason`](../docs/reference/protocol.md#items). |
| `fanlight_connections_closed_total` | By `cause`: `client`, `silent`, `slow`, `token`, `protocol`, `refused`, `full`, `abandoned` (before its handshake), `shutdown` or `internal`. |
| `fanlight_moves_advised_total` | Clients that were asked to move to a node with more room. |
| `fanlight_subscriptions_over_limit_total`, `fanlight_input_throttled_seconds_total` | Input that was past a limit. |
| `fanlight_connections_over_quota_total`, `fanlight_queries_not_allowed_total` | Refusals by a quota, and by the list of allowed queries. |

| Cluster | Meaning |
|---|---|
| `fanlight_reader`, `fanlight_standby` | 1 on the reader while its heartbeats succeed, and on the node that is next in line. |
| `fanlight_login_refused` | 1 while the database refuses the node's login. |
| `fanlight_slot_cap_used_ratio` | On the reader, the share of `max_slot_wal_keep_size` that the slot keeps. |
| `fanlight_slot_uncapped` | 1 on the reader while `max_slot_wal_keep_size` is unlimited, unless the setup went on without it. |
| `fanlight_live_peers` | Peers in touch both ways. |
| `fanlight_db_connections` | The node's connections to the database. |
| `fanlight_slot_unconfirmed_bytes` | On the reader, the database's log that it has read and not yet let the slot release. |
| `fanlight_stage_delay_seconds`, `fanlight_large_commit_delay_seconds` | The time from one commit in seven, and from each of 10,000 rows or more, until the `stage` `sent` by the database, `read`, `decoded`, `fenced` (checked against the catalog), `logged`, `applied` to the tables or `advanced` (given to the windows). Only the reader has the first five. |
| `fanlight_memory_bytes` | About what the node holds, by `use`. It leaves out replaced rows, the log, connections and garbage. |
| `fanlight_tables_row_bytes`, `fanlight_tables_memory_bytes`, `fanlight_partial_tables` | The size of all rows, what rows and indexes take in memory, and the tables that are [partly on disk](../docs/operations/large-tables.md). |
| `fanlight_disk_reads_total`, `fanlight_disk_read_seconds_total` | How often a query or the log waited for rows from the disk, and for how long. |
| `fanlight_log_bytes`, `fanlight_log_backlogged` | The log's size, and 1 while the node takes no more. |
| `fanlight_commits_applied_total`, `fanlight_relay_sent_bytes_total`, `fanlight_checkpoints_written_total` | Work done. |
| `fanlight_writes_applied_total` | The commits that changed a published table, so without heartbeats. |
| `fanlight_upstream_changes_total`, `fanlight_slot_opens_total` | These rise with each failover. |
| `fanlight_checkpoint_fetches_total`, `fanlight_primary_copies_total` | Times that the node began to replace its tables, from a peer or from the database. |

| Settings | Meaning |
|---|---|
| `fanlight_build_info` | 1, with the node's `version`. |
| `fanlight_allowed_queries`, `fanlight_certificate_expiry_timestamp_seconds` | The length of the list, and when the certificate expires, if there is one. |
| `fanlight_reload_failed` | 1 while the changed file of a `flag` cannot be used, or the JWKS cannot be fetched. |

## The TypeScript client

In a browser without `Atomics.waitAsync`, a hidden page's results can go between `live` and `stale`, because its timers are slow.

## The stand-in database

| area | has |
|---|---|
| writes | `INSERT`, `UPDATE … FROM`, `DELETE … USING`, `ON CONFLICT`, `RETURNING`, CTEs that write, `TRUNCATE`, `FOR UPDATE` and the weaker locks, with `SKIP LOCKED` or `NOWAIT` |
| `COPY` | `TO STDOUT` and `FROM STDIN`, in text, CSV and binary |
| tables | `CREATE TABLE AS`; defaults; serial, identity and stored generated columns; `NOT NULL`, `CHECK`, primary keys, unique keys (`DEFERRABLE` to the statement's end); foreign keys with every action, deferred too; `NOT VALID` |
| `ALTER TABLE` | add, drop and rename columns and constraints; change a type, a default, the name or the owner; row security |
| other objects | create, alter and drop indexes (partial, over expressions), policies, functions, views, sequences, enums, domains, schemas, roles |
| privileges | `GRANT` and `REVOKE` on tables, columns, sequences, functions, schemas and roles; `ALTER DEFAULT PRIVILEGES`; `SET ROLE` |
| transactions | read committed, repeatable read, savepoints. Schema changes are transactional. |
| settings | `SET`, `SHOW`, `set_config`; the statement, lock and idle timeouts |
| system tables | `pg_replication_slots`, `pg_stat_activity`, `pg_roles` and `pg_tables`, each with its main columns |
| system functions | `nextval`, `currval`, `setval`, `pg_get_serial_sequence`, `pg_current_wal_lsn`, `pg_current_wal_insert_lsn`, `pg_wal_lsn_diff`, `pg_drop_replication_slot`, `pg_terminate_backend`, `pg_cancel_backend`, `pg_backend_pid`, `pg_sleep`, `version`, `current_database` |
| accepted, without effect | `ANALYZE`, `VACUUM`, `COMMENT`, storage options, and `CREATE EXTENSION` for `citext`, `pg_trgm`, `pgcrypto`, `unaccent`, `uuid-ossp` and `plpgsql` |

## Security

A token with no `sub` is a user of its own, so whoever can get more tokens gets more quota. If its role is `anon`, or it has no claim but `role`, `iss`, `aud`, `exp`, `iat`, `nbf` and `jti`, all visitors may share it.
It then has only the last quota and [a connection's limits](../docs/reference/protocol.md#limits), so that one visitor cannot lock out the rest. A connection that broke without closing counts for up to 60 seconds more.

A deleted row, or a value that was replaced, stays in a node's [log and checkpoint](../docs/operations/cluster.md#on-disk) until later
writes push it out. The log keeps up to `--max-log-mib`. The checkpoint follows `--history` behind, and keeps the old value
while it moves on 64 more times, about 2 GiB of log by default. Neither has a limit in time, so a quiet database can
take months. The rows of a table that is dropped, emptied or left out leave after `--history`.

A table that is [partly on disk](../docs/operations/large-tables.md) keeps old values until its files happen to be merged, which has no bound. If it is dropped, emptied or left out, its rows leave after twice `--history`, and up to a minute more on a quiet database.

## Watching a cluster

| Figure | Meaning |
|---|---|
| state | `ready`; `behind` while it starts or is more than 2 s behind; `draining`; or `down` if the node that was asked cannot reach it. A node that is down leaves the list after a minute, unless it is in the `--join` of the node that was asked. |
| role | The [reader](../docs/internals/replication.md#the-lease), the standby or a follower. |
| commits | Those that changed a published table. Heartbeats do not count. |
| delay | From a commit until the node has written its steps to the sockets, over the last 10 s. Each batch of commits counts once, however many users it reaches. It includes the difference between the database's clock and the node's. |
| lag | How far behind the database a result may be, by the last heartbeat. It compares no clocks, and is up to about 400 ms when all is well. |
| unconfirmed log | The database's log that the reader has read, and that a majority of the nodes does not yet have on disk. |
| log | The node's own log on disk. |
| pool | Connections to the database. |
| windows, children | Live results, and those of them that [inherit](../docs/internals/architecture.md#inheritance). |
| costliest queries | An estimate of the time that each query and its policies took over the last minute, with the rows that they looked at and the memory that they took when they opened. Queries that differ only in their literals count as one. Matching and sending are not included. |

It prints the policies, scans and plan, [as it does with no cluster](../docs/guide/checking.md), and then:

| Part | Shows |
|---|---|
| Result | The number of rows now, and the position. |
| Routes | The ranges that the result was read from, whose changes reach it, and the index for each. A value is shown if the query or the token gave it, and is `?` if not. A limit narrows a route further, to the rows up to its last. |
| Window | Whether the user is subscribed to this, and the window's parent and children. |
| Cost | The time, the rows looked at and the memory that it takes to start with no parent. |

## Trying a query with curl

Every event but `stale` and `error` also has `fresh_until`, a time in UTC by the node's clock. **Once your clock passes the last one that you have
read, take the result for stale.** A `stale` event cannot overtake what lies in your buffers, and a paused node sends none. `progress` renews the
time about every second, and after an update it may repeat the position. If your clock may be behind the node's, allow for that: the response's
`Date` header shows the difference to within a second.

Tokens, policies, quotas and limits apply as to any client. A stream does not resume: it ends when its
token expires, amid an event for a slow caller, or when its node stops. The next one starts with a whole result. It takes three of the
node's open files and a copy of its result. Together, streams may hold 256 MiB beyond 64 KiB each, and one
that does not fit ends with 53000. Web pages of another origin cannot open one. Applications should use a
client library, which resumes and needs no clock that agrees with the node's.

## Guarantees

| | |
|---|---|
| Its node is stopped or killed, or its disk fills | It resumes on another, and misses no step. |
| Its node is paused or cut off | Stale within 2 s. It then moves to another node, and misses no step. |
| The node that reads the log fails | A pause until another takes over, marked stale if it lasts 2 s. |
| Its node has yet to catch up | A refusal with a time to retry. |
| All nodes restart | Stale, and then every step, if they are back within the history. |
| All nodes lose their disks, or are down until the cap drops the slot | Stale, and then the reset `history`. |
| The primary is paused, crashes or restarts | Stale, and then live. New subscriptions are refused meanwhile, with a time to retry. A restart amid writes can cause the reset `settings`. |
| The primary is [replaced by a standby](../docs/operations/failover.md) | Stale until nodes know the new primary. Then the reset `history`, unless the standby has the slot and every delivered commit. |
| The primary is restored to its past | The reset `history`. Positions may then be lower than before. |
| It is away for longer than the history | The reset `expired`, once. |
| It stops reading | It is disconnected, at 64 MiB of backlog or after 10 s. It resumes with no gap. |
| Its token expires, and it cannot refresh it | The error `28000`, and nothing after it. |
| It resumes with another user's cursor | The reset `claims`, with its own present result. |

- **P1.** If the nodes' disks are restored with the primary's, the history keeps its name. A client whose position was lost still gets a reset, or two if it is ahead of the primary.

If the nodes' login has no connection limit, nodes that cannot hear each other and log in at the same moment can pass 8. A login that is being refused or was given up does not count.

## SQL

**Keys of `GROUP BY`**

Write a key the same wherever you use it. Fanlight may not recognise it under another cast or collation, as in `SELECT n + 1::bigint … GROUP BY n::bigint`, and then refuses the query with a remedy.

If a redefined built-in is one that the nodes' own statements need, all results go stale.

`pg_has_role` takes `MEMBER`, `USAGE` and `SET`, and roles by name. Its privilege and one of its roles must be constants, as `current_user` is.
If the other is not, a change to any role resets the query. `session_user` is the login that your API would have used: `authenticator` if that can
`SET ROLE` to the subscriber's role, or else the only such login that is no administrator. With none or several it is refused.

The text of an `EXECUTE` may be built from literals, also the subscription's, and chosen by `IF` or `CASE`. Pass parameters, claims and columns with `USING`, or [quote them](eleven-applications.md#what-was-added).
It has the limit of 64 KiB and cannot read a fixed setting, unless only `||`, `concat`, `format` and quoting make it of the schema's own constants.
A table that no client role may read is published only if a body spells its name whole.
A function that returns `void`, only reads, and ignores every error with `WHEN OTHERS THEN NULL` is not run. So one that logs may use `GET DIAGNOSTICS`, `clock_timestamp()` and any setting.

## Types and functions

| | |
|---|---|
| your ranges | those of numbers, `time` or `uuid`, without a canonical function or another order. They have the constructor, operators and functions of ranges, but no multirange, and cannot be grouped or ordered. |
| composite types | their fields, comparisons, order, `IS NULL`, JSON, casts from `ROW` and literals, and their arrays. They cannot be grouped whole. A parameter is passed as its text, such as `(2,1.5)`. |
| addresses | `inet`, `cidr`. Write a literal or a parameter as PostgreSQL prints it. |
| bit strings | `bit(n)` and `varbit`, with casts from text and to and from integers. No variable, domain or computed row can take one. |

A call that passes one of these fails with `54000`. JSON text that nests deeper than 100,000 levels fails with `54001`.

| limit | value |
|---|---|
| a computed string, array, row or JSON value | 16 MiB |
| a computed `jsonb` value | 300,000 parts and 10,000 levels |
| a text that is cast to `jsonb`, a multirange or an array, and texts that become an array of multiranges, points or an [extension's type](../docs/reference/extensions.md) | 1 MiB |
| a regular expression | 2,048 bytes, 100,000 matches, and its size times the text's at most 10 million |
| a `jsonpath` | 8 KiB, numbers of 1,000 digits, patterns of 4,096 instructions together, and 64 MiB read in one call |
| `LIKE`, `trim` and paths of keys, as for `#>` | 20 million steps |
| `@>` on `jsonb` | 5 million steps |
| `ln`, `log`, `exp` and fractional powers of `numeric` | 200 digits |

each row, so its last digits may differ. A sum fails only if its result overflows. Where the order is given, by the aggregate's,
  its window's or a subquery's `ORDER BY` or by `DISTINCT`, they round at each row too, and the aggregate holds its rows. A total `OVER ()` is always rounded once.

## Search

**Letters beyond ASCII**

What counts as a letter follows the database's `LC_CTYPE`, as in PostgreSQL. A text fails with `0A000` where that is not known:

| database | refused |
|---|---|
| `C` or `POSIX` | nothing |
| a locale of glibc, also beside ICU | a character that came after Unicode 11, other than an emoji, and about 60 marks whose class has changed since |
| a locale of another C library | text beyond ASCII |
| Turkish, Azerbaijani, Lithuanian or Greek | all text |

**Limits**

A call that passes one of these fails with `54000`.

| limit | value |
|---|---|
| a text for `to_tsvector` | 2 MiB |
| a text for trigrams, or one that is read as a `tsvector` | 1 MiB |
| a text for `ts_headline` | 200,000 words and spaces |
| a `tsquery` | 4,000 words and operators, in 200 levels of parentheses |
| parsing, matching, ranking or `word_similarity` | 20 million steps |

## Running a cluster

| | |
|---|---|
| The reader is stopped, killed or paused | The next in line, the *standby*, takes over after 0.3 to 1 s of silence. Updates pause meanwhile. |
| The reader is cut off from the database or from most nodes | The standby takes over within 1.5 s. In both cases it waits up to 10 s during a first copy or a large transaction, because a takeover starts that work again. |
| The reader's disk, tables or link cannot keep up | It hands over after some seconds. |
| A node that relays the log fails or is slow | Others take the log from another node, within a second or so. |

| File | Content |
|---|---|
| `image-*` | The checkpoint: the tables at one position, compressed, as a [Pebble](https://github.com/cockroachdb/pebble) database. It stays `--history` in the past, so that clients can resume after a restart. |
| `*.log` | The commits, in segments of 16 MiB, synced every 100 ms. |
| `arrived-*` | Files of a peer's checkpoint, until all have come. A transfer that was cut off keeps them. |
| `node`, `checkpoint`, `timeline`, `strikes` | Small files that mark the directory, name the current image and the database's server, and count failed starts. |

The checkpoint moves on after each 32 MiB of log, by writing the rows that have changed. That takes up to a third of a core, and merging its files up to one. Either can need 20 times the largest row in memory.
A node that finds a bad checksum gives its copy up, and takes a peer's or copies the database.

## Running a fleet

| A node | What happens |
|---|---|
| is new or restarted, and has fewer connections than the others | They send it clients, over about 30 s. |
| has deliveries more than 2 s late | It is **overloaded**, and fails `/readyz`. If at least half of the others are on time, it refuses newcomers and sends those nodes a tenth of its clients a second. A few costly users cannot cause this. |
| is late, and so are most others | Its clients stay, marked stale. |
| has a client so far behind that another node would reset it | That client stays, as long as this node is catching up. |

When many clients connect at once, a node spends its cores in this order: the log and its connected users, resumes, handshakes,
new subscriptions. Handshakes take at most half of the cores, and far less while deliveries are late. Once their queue is long the newest goes first, so that even clients with a short timeout get through.
[The journal](storms.md#the-thresholds-of-balancing-and-storms) has the thresholds.

Any node resumes another's TLS 1.3 session, if the certificate covers both names. The keys of the tickets come from the cluster
secret, change daily, and are accepted for 7 days. A P-256 certificate makes a full handshake several times cheaper than RSA does.

## Tables larger than memory

The smallest tables stay whole, in up to three quarters of that. Of the others, memory keeps the rows that changed within `--history`
and those that queries have read lately. Once memory is half full, it keeps only ranges that have been read twice. A query that needs other rows waits for the disk, and delays no other user. A commit that changes
such rows is late by about one read, and later commits with it. A large transaction's rows are fetched while it is open. So give these nodes a local SSD.

A range whose rows lie all over their table takes a read for each row, the first time. The node then stores them together in the index, for up to half of a table's rows.

The disk's cache takes up to 1/32 of the memory besides. `fanlight status` and the dashboard show the largest tables and each node's reads. If `fanlight_disk_read_seconds_total` grows by several seconds a second, add memory.

## What nodes do to the database

PostgreSQL sends the log from one process, and packets cost it more than rows do. So when it falls behind or sends a large transaction, the reading node waits 2 to 8 ms, which fills the packets.
This needs Linux, and TCP with a round trip of at most 0.25 ms. Over a longer link it would slow large transactions, so nothing is held back there.

## Which tables are published

The log has none of their rows, so nodes copy one again after each `REFRESH`, with or without `CONCURRENTLY`. Its subscriptions are stale from the end of the refresh's query until the copy ends, and then get a reset.
So commit a refresh at once. Other subscriptions keep every step. A copy gives way to the next plain `REFRESH` within about 50 ms.
A view that is refreshed faster than it can be copied stays stale, so use a plain view there. One that is not populated is refused.
Leaving out a table does not leave out a materialized view of it, so name that too.
Above 2,000 commits a second, watching for refreshes costs the primary [about a third of a core](materialized-views.md#what-it-costs). Leave out the materialized views if no subscription reads one.

## Migrations

| | |
|---|---|
| a function, type or operator | queries that use its name, in any schema |
| a new operator, or an extension's overload for its own new type | only those uses of the name whose arguments could fit it |
| installing an extension | as for each of its objects |
| a schema | queries that use it, or the name of anything in it |

## Checking your queries

| argument | meaning |
|---|---|
| a file, a directory of `.sql` files, `-` or SQL itself | Queries, separated by semicolons. Files are UTF-8, or UTF-16 with a byte order mark. |
| `--role` | The role that subscribes to the queries. The default is `authenticated`. |
| `--roles` | Further roles to check policies for, as for `fanlight node`. The default is `anon,authenticated`. |
| `--setting`, `--fixed-setting` | Replace the database's own [lists of settings](../docs/reference/settings.md#the-two-lists). |
| `--no-policies` | Judges only the queries, each still with the policies that it meets. |
| `--json` | Prints `ok`, `queries`, `policies` and the undecided `settings`. Each query and policy has a `status`, and the `code` and `message` of a refusal. Each setting has `name`, `has_default`, `mapped` and `read_by`, and fails no check by itself. |

A policy is `unused` if it applies to none of the roles, and that fails no check.

## Architecture

A plan that has never lost meets the others at only one start in 16, unless it costs more than before.

## Replication

A node that is paused in those few milliseconds keeps its seat for twice `authentication_timeout`, so two such nodes would keep a third from reading for that long.
