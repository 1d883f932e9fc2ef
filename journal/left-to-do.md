# What is left to do on correctness

Topic: Testing and measuring

[Known issues](../docs/known-issues.md) lists the open bugs. This has the rest.

## Not built

- No fix was built for most of the harm to the database and the resets that are still listed. Their files have what was weighed.
- PostgreSQL 19 is refused. conda-forge had 18.6 and Debian 15, so no suite could run on it. It needs another English stemmer, Unicode 17, `REPACK` among the commands in progress, a checkpoint's record of 122 bytes, and `wal_level = replica`.
  The scribe would also have to be read against its log. Samples alone would not show that, so the limit stays.
- Seed 490107 of `TestCatalogsAgainstPostgreSQL` still differs, as [the manual](../docs/reference/sql.md#privileges-and-row-security) says. In 36 queries, no revoked function of the application's showed its value in an error.

## Not run

- The witness on PostgreSQL 16 and 17, or beside nodes of 0.3.0. No tester had its last change, by which it takes one of the reader's places under a login without a limit.
- By a tester: the server's libraries; the last fixes to [the places of lists](hidden-orders.md#places), which a tester made; shares under CPU quotas, and a storm under a low limit on files; [the steered window](steering-the-window.md); [results that go on](poor-link.md); [the guards of a copy's queries](bugs/copy-runs-late-expression.md#the-ways-that-no-lock-closes); and the check of omitted rollbacks for receipts.
- Cohorts under the race detector amid faults, and whether dropped columns leave the disk in a rolling upgrade.
- `slice` with a follower under TLS, and `peers/run` on this release.
- Key and settings files in odd encodings, clients over TLS, and `gateway/giveway.go`, by a tester.
- The fix for tabs that close together, in a real browser for long enough to show the race.
- The search of the physical log on any managed service, or over a slow link.

## Leads that nobody has shown

- With many indexes wanted on the disk at once, on shared cores, first results took 15 to 43 s. `Tend` clears and folds before it builds, which may be the cause.
- By reading, `indexAhead` can miss a table that is truncated and refilled between two looks, and a subscription that ends while it waits for an index leaves a goroutine until the build ends.
- A pause of 0.5 s left a starved node with 4 of its 483 clients. Two minutes after its core was free again, it asked for only 0.26 of a share.
- By reading, `closeAtLastCommit` in `blind_test.go` can still miss a fence's commit that takes its id before the first probe and ends after the heartbeat.
- One five-minute run at `slice` had 1,308 stale marks. Later runs had none, and the cause is unknown.
- Two crash failovers under the recorder paused updates for 16 and 20 s. With 3,000 tables, three temporary views a second stop nearly all transcription.
- The forecast serves a partitioned table only for rows in its own order of columns, unless one partition has all of the changes.
- By reading, changed zone files can wait 10 s longer for a round.
- Once, after a failover that lost `ALTER ROLE … BYPASSRLS`, the right result had not come after 30 s. It could be a stall or a leak. Over 130 more tries were clean, and so were 16 on the last code, with the slot copied and the crash 0 to 1.5 s after the change. A reading of the fence found no way to a leak: a role's version covers that attribute, and the first look at another server describes everything.
- On saturated cores, the recorder's seed 910272 had a result 2.47 s old without a mark, and a slot that stood for 4 s.
- A lone node 500 ms from the database had not opened its log again after 170 s.
- In a partition, a node warned that another had its name. By the code, that can follow its own request that a reader give way, and changes nothing else.
- Visitors with eight different costly queries count as eight late users, and may make a quiet node unready.
- Three queries of views and definer's functions were 6 to 9 times as slow after the check of plans, in single runs.
- In the TypeScript client, a saved error failed a new subscription once.
- Two overloaded small nodes fell over 45 s behind, while commits waited for their disks' compaction.

## Work that is only in the history

The commit "Keep the work that followed b3c56ee2 and never landed" has features and speed work that nobody tested from outside. None of it is in the tree,
except the fixes that were brought over one by one.
