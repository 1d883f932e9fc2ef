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
- By a tester: the server's libraries; [the hashed places of lists](hidden-orders.md#places); [hidden leaves](cheaper-marking.md) and the restart of a read in `store/read.go`; [the steered window](steering-the-window.md); [results that go on](poor-link.md); [the guards of a copy's queries](bugs/copy-runs-late-expression.md#the-ways-that-no-lock-closes); and the check of omitted rollbacks for receipts.
- The outbox had only a reading and one probe. Nobody has tried a failover while the physical log leads, or the recorder at its default load on this code.
- Key and settings files in odd encodings, clients over TLS, and `gateway/giveway.go`, by a tester.
- The fix for tabs that close together, in a real browser for long enough to show the race.
- The search of the physical log on any managed service, or over a slow link.

## Leads that nobody has shown

- Two crash failovers under the recorder paused updates for 16 and 20 s. With 3,000 tables, three temporary views a second stop nearly all transcription.
- The forecast serves a partitioned table only for rows in its own order of columns, unless one partition has all of the changes.
- A fast shutdown of PostgreSQL waited about 9 s after only the witness's connection had been lost in silence. By reading, changed zone files can wait 10 s longer for a round.
- A closing tab may save a revoked row within a second ([the entry](bugs/refix-closing-tab-restores-revoked-row.md)). A later try did not reproduce it.
- Once, after a failover that lost `ALTER ROLE … BYPASSRLS`, the right result had not come after 30 s. It could be a stall or a leak. Over 130 more tries were clean, and so were 16 on the last code, with the slot copied and the crash 0 to 1.5 s after the change. A reading of the fence found no way to a leak: a role's version covers that attribute, and the first look at another server describes everything.
- On saturated cores, the recorder's seed 910272 had a result 2.47 s old without a mark, and a slot that stood for 4 s.
- Amid large transactions on busy cores, the reader and two other nodes were refused by their role's limit on connections, and the reader passed no commit for 20 s. That limit is 6, while nodes allow themselves 4 for the reader and 3 for the others (`member/room.go`). Two for the others would slow a takeover past nodes whose links hang, and was not tried.
- A lone node 500 ms from the database had not opened its log again after 170 s.
- In a partition, a node warned that another had its name. By the code, that can follow its own request that a reader give way, and changes nothing else.
- Visitors with eight different costly queries count as eight late users, and may make a quiet node unready.
- Three queries of views and definer's functions were 6 to 9 times as slow after the check of plans, in single runs.
- In the TypeScript client, a saved error failed a new subscription once.
- Before the setup, `check` passes tables that an owner's login then cannot serve.
- Two overloaded small nodes fell over 45 s behind, while commits waited for their disks' compaction.

## Work that is only in the history

The commit "Keep the work that followed b3c56ee2 and never landed" has features and speed work that nobody tested from outside. None of it is in the tree,
except the fixes that were brought over one by one.
