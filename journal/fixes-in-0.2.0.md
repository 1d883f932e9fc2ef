# Every fix in 0.2.0

[The changelog](../CHANGELOG.md#020) has that release's upgrade steps and a summary. The entries named `bug-…` have the causes.

## The list

### Leaks that are closed

- In a `RETURN` or `BEGIN ATOMIC` function with the name of a table that it reads, a parameter was taken for that table's column, so a policy could pass for every row. Such a function is refused. After an `OUT` parameter, an input was taken for another.
- A mapped setting read as unset, or as the login's value, if its pointer led into an array, or if any claim had `\u0000` or a number too large for `jsonb`. Such a token now gets `28000`.
- A function's `SET` clause opened a table to the user's other queries. Guards were skipped behind an aggregate, a window function, a `UNION`, an outer join or an `ORDER BY`, and could miss a revocation.
- Errors, limits, time and the order of rows told of what a policy, a `security_barrier` view, a `SECURITY DEFINER` function or a column grant hides. A stored value that a node cannot read failed the queries of users who may not see it.
- An error could quote a constant from a function or a view that the role has no privilege on.
- A row stayed for up to a second past its policy's deadline, and `now()` stayed in the future after the database's clock was set back.
- These changes went unnoticed: a column under a policy over a function's rows; an enum label that was first used and renamed in one migration; a setting that was set and reset around a write; a passing policy on an unlogged partitioned table; a migration beside a large transaction with a replication origin; a promoted standby's settings. A role named `fanlight_…`, and a `NOINHERIT` database owner on version 15, had the wrong rights.
- A new subscription could show a row that had been revoked 2 seconds earlier. A refresh kept an expired token's rows coming, or the former tenant's after a policy had moved to another claim. A resume that claimed to be stale got a result from the past.
- If `--db` led to two servers that take writes, a table could be copied from one into the other's history.
- A node on a restored copy joined the original's cluster, and nodes of two releases accepted each other.
- `--leave-out` missed names with spaces, quotes or capitals, and a table that was left out later stayed on the nodes' disks. The fix also covers a stored list, and the setup prints what that matches. The stand-in ignored that flag, and now refuses it.
- `setup --setting` was lost by a dump or restore with `--no-comments`, a dump that was saved with CRLF, or another comment on the schema `fanlight`, and nodes could start before it was stored. Policies then read the database's own value in place of the claim. If you have made such a restore or comment, give the flag again.
- One unreadable entry of a JWKS kept withdrawn keys trusted. Tokens passed with a `crit` header, a key for encryption or a huge `nbf`. A failed start printed passwords.
- Policies read a token with no `role` as having none, where PostgREST shows them `anon`.
- `keepPrevious` showed the former user's rows, and the Go client could go back to the former user's token.
- On the stand-in, policies and views lost their parentheses or changed with a later migration, and a table's owner could read every table.

### Lost data and wrong answers

- The stand-in starts again after a row of over 8 MiB or a statement that broke a constraint, and directories that those had made unopenable open with every confirmed commit. It loses no update under `REPEATABLE READ` or `FOR UPDATE`, checks replaced constraints and generated columns, and refuses a damaged log where it used to cut it. A node refuses the stand-in's directory, which it used to erase.
- After its disk had failed a sync, the stand-in confirmed commits that the next power cut lost. `dev --dir` did not start again if its first start was cut short.
- `setup --undo`, `dev --db` and the upgrade from 4179e33 dropped your tables if they were in the schema `fanlight`, where a role of that name put them. They now stop and name them, and the setup takes `"$user"` out of such a database's search path.
- On the stand-in, an upsert could lose its row or change another, a search path given at login was ignored, a volatile function missed its own statement's rows, and `CREATE TABLE AS` dropped collations and domains.
- On the stand-in, an update was lost if two rows swapped keys while it waited, an unread `setval` or `set_config` did not run, an unread write in `WITH` ran first, and `statement_timestamp()` was the transaction's time. `nextval` now waits for `ALTER SEQUENCE`, and `extra_float_digits` below 1, which was ignored, gets `0A000`.
- On the stand-in, `FOR KEY SHARE` under `REPEATABLE READ` got `40001` after an update that kept the row's keys.
- Rows are no longer lost while a table passes through the schema `fanlight`, and a first copy shows no commit that waits for its synchronous standby.
- Old rows no longer keep the default of a column that the database lost in a crash and that was added again.
- Wrong rows are fixed where a unique index was made, dropped, deferred or finer than `=`; for ties in window functions; for shared totals after a user gained a key; and for conditions on `citext` or `numeric` keys above a window or a group.
- Wrong values are fixed for the order of a lateral subquery, a subquery's order in window functions and `UNION ALL`, the name of `(SELECT * …)`, sums of floats in a stated order, a join's `USING` column, a child table's row in an outer join, `to_char`, newer letters, `~*`, text order under ICU before 78, the case of rare letters in `citext`, the words of `initcap`, short periods of a time zone, and renamed collations.
- In a view, a policy or a `BEGIN ATOMIC` body, the JSON of a whole row had made-up keys such as `id_1`, so `->> 'id'` could give another column's value. A few [rare forms](../docs/reference/sql.md#names) are now refused.
- The whole row of a `USING` alias, and before PostgreSQL 16 that of a join's alias, was NULL where an outer join gives a row of NULLs.
- These failed and now answer: a public table with a second policy that needs a privilege, ordering `jsonb` in a language's collation, `COLLATE pg_unicode_fast`, a revoked function in an unread column or beside `OR true`, `GROUP BY` a partitioned table's key, the variance of huge numerics, `CASE`, `FILTER` and `first_value` over an expression that fails on other rows, a condition outside a materialized query, and two keys that only their index keeps apart.
- A regular expression with `\s`, `\w` or `\y` no longer fails on a no-break space, an accent or another script, nor `\s*$` with the flag `g`. Under ICU, `[[:punct:]]` no longer matches symbols such as `$`.
- A column must be grouped even where it cannot matter, as beside `OR true` or in a whole row, and `ucs_basic` conflicts with `"C"`, as in PostgreSQL.
- Before PostgreSQL 18, a stored generated column could have other values than in the database, also in a policy, after a change of its type or if it has the text of a float or a `bytea`. Such a column is now [refused](../docs/guide/publishing.md#which-tables-are-published).
- A merged step's span no longer starts after changes that cancelled out unannounced.
- The stand-in could give a sequence's value again after a crash, if another transaction than the one that took it had stored it.
- A hook that mounted got an earlier error of its query, even if that no longer held. `useLivePages` could render old rows as `live` after a sleep or in a hidden `Activity`. A NULL in an array of Drizzle's read as `0` or ended the subscription, and is now `null`.
- Hooks with one SQL text got each other's values from Drizzle's custom types, arrays or modes. A hook in an `Activity` that was shown again had its old rows as `live`. One hook's retry took away the others' error in an outage.
- Both clients and `watch` mark a result stale before they hand over a late step or first result. Kysely's and Drizzle's dates select the right day, and Drizzle can select a subquery.

### Your database

- `VACUUM FULL`, `REINDEX SYSTEM` and restores no longer hang or die beside a node. Nodes give way after 100 ms, and the server ends a node's session that holds locks and stalls for 5 s, also over a Unix socket.
- The heartbeat no longer cancels long queries on a hot standby, or stops a replica of `FOR ALL TABLES`.
- Updates no longer fail for long because of a leftover `REPLICA IDENTITY FULL`, or an index build after a dropped key.
- A parallel dump could fail while a table without a key waited to be published. A node that was paused in its first copy held up `CREATE INDEX CONCURRENTLY` without end.
- A restore through `psql` over the live database could fail among its grants with `tuple concurrently updated`.
- `setup --undo` removes the slot and the role also after `DROP SCHEMA fanlight` or `DROP OWNED`.
- A role with grants on your tables alone can run `pg_dump`. Dumps of data alone restore, and nodes follow a restore without privileges. Each restored copy gets its own role, and keeps no setup from being undone. The reader drops its slot on a former primary that `--db` lists.
- A renamed database keeps no old slot. A reader whose link is too slow for the log, or whose own log is far behind, hands over. The slot waits 5 s, and no longer 30, for lost nodes, even if they are half or more. Under an owner's login, a replaced reader, a stalled primary or a restart of all nodes no longer takes the cluster past 8 connections.

### Crashes, hangs and needless resets

- These no longer stop every table: a row that PostgreSQL cannot print, a session named like a node's, a login that sets its `role`, a first copy on a busy database, a restored database that takes over the name, some settings, a new password, a reader whose disk stalls or that gets no log, and built-in functions that are revoked from `PUBLIC`.
- No query, parameter, stream at `/live` or idle socket of the known kinds takes a node's stack, memory or files. One user's merged steps, resumes, refreshes or keys no longer stall the others.
- A query that has grown past the limits on a start outlives a resume or a refresh. A policy with `auth.jwt() @> '{…}'`, `?|` or `?&` causes no reset at a refresh.
- Costly work waits its turn for memory. So a commit that reaches thousands of users, a storm of costly queries and a bulk update all end, with no live query refused on a node that has room.
- Versions of a row share large unchanged values, a migration keeps only what it changed, and automatic indexes stay within their budget. A node that keeps dying for memory in its own log gives that copy up.
- A migration no longer makes resuming users add up a whole table again, or PostgreSQL send a huge transaction twice at a takeover.
- Late users catch up one after another and share more work, so a node on saturated cores no longer leaves some stale for minutes. A client that no other node could resume stays with its own while that is catching up, by the new flag [hold](../docs/reference/protocol.md#moving-to-another-node).
- A large table's copy never ended while a job truncated and refilled another. A subscription that met a restore during a migration missed the reason `history`, and with `after` never came back.
- Hooks that had just unmounted could take a connection's 1,000 subscriptions, so that those of a list that was scrolled fast ended with `54000`.
- Sorting a result's rows in place spoilt later results, and two hooks could get the keys of one `findMany` or the values of one `mapWith`. A `mapWith` that threw in an earlier render ended a hook for good, and a `Date` that it made got the column's microseconds. A large commit could grow a list of pages until it failed.
- A node restarts while its JWKS cannot be fetched. It no longer falls silent for seconds when many users have long work at once, as at a migration. `/live` answers a refused query with 503.
- A JWKS key that is replaced under the same `kid`, or has none, works at once. Its tokens were refused for up to 5 minutes. Clients that came while a node fetched their key were turned away, and could be reset.
- In a background tab, React's hooks could show rows a minute old as `live`, and the client noticed a silent node that late. Behind a balancer, a browser could wait 45 s for a paused node.
- A connected client keeps every step when its node is further behind than `--history`. One that reads slowly gets a result of any size, and one with a slow uplink can resume. A node that is short of CPU ends no cheap query.
- Neither client gives up while it holds a token that no node has refused, or because a cache outlived its token, and a provider that is down gives a time to retry.
- A replaced policy or a revoked membership resets its readers once, and not again at each takeover. Installing an extension such as `citext` or `pg_trgm` resets only queries that could use it, and each reset has its own reason. A takeover no longer repeats the reset after a reload. A second `fanlight setup` no longer resets the readers of a table called `members`. While no rows are written, a restart of the server or a setting that no query reads resets nobody.

### Operating

- A node's certificate and key, `--ca`, a JWKS and the files that a database's URL names may start with a byte order mark. That URL may have `hostaddr`, `requiressl` and limits on the version of TLS, and all commands take the same URLs and pass over standbys. `--origins` may name a default port.
- Queries on a table whose copy the database keeps refusing end with `55000`. `status`, `fanlight_slot_uncapped` and the alert `FanlightSlotUncapped` report a cap on the slot that was lost after the setup.
- `/readyz` fails when a quarter of a node's users are late. `status` lists two readers, a refused login, a stalled disk and a missing standby. `fanlight_standby` and `fanlight_login_refused` are new, and `fanlight_reader` is 0 while the database is frozen.
- `--alternate-db-password` lets nodes go on logging in while [the database password is replaced](../docs/operations/security.md).
- A certificate that could not be read is tried again. Lists in flags may have spaces, the setup prints a usable URL for any that psql takes, and `watch` takes a query that begins with a comment.
- The dashboard leaves a node's catching up out of its figures, and the demo's clicks act on the row that was aimed at.
