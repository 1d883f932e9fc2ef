# Resets where nothing that the query depends on has changed

**Found by** a review of 5b3f869, by models.

**How it showed.** With changes of several kinds in one span, every reset had the reason `schema`. `TRUNCATE`, an unrelated setting, a reload amid writes and an outage under an owner's login reset subscriptions too.

**Cause.** `Doubt.Join` kept one reason. The others guard against a change that was undone unseen.

A tester (a model) of the operator's tools found two more. A second `fanlight setup` reset the readers of a table named like one of its views, such as `members`. Under an owner's login an idle restart reset everyone, because any catalog that was logged in its span started the doubt.

**Fix.** A doubt keeps each name's reason. The setup's relations no longer count by their names. A setting that no query reads, like a restart, resets only if rows were written in its span. Until the commits have shown that, the logged stamp differs from the database there, so that a takeover forgets nothing.

**Cost.** None.

**Open.** `TRUNCATE` resets its table's readers. Amid writes, so do an unrelated setting, a reload and a restart. Each has a twin that must reset, and that leaves the same for a reader to see:

| harmless | twin | what both leave |
|---|---|---|
| a write, `TRUNCATE` | `REVOKE`, the write, `GRANT`, `TRUNCATE` | the table's row with its old grants, a new file and the last transaction's `xmin` |
| a write, `SET work_mem` | `SET search_path`, the write, `RESET search_path`, `SET work_mem` | the same row of settings, with the last transaction's `xmin` |
| a write, a reload or a restart | a new file, a reload, the write, the old file, a reload or a restart | the time of the last one |

An update in the same page leaves no index entry, so there is no grave. The logical log leaves out transactions that change only the catalog, and a gap in the IDs may be any other transaction. The versions in between can be read only from the page or the physical log, which takes a superuser, and the files' times take one too. A snapshot from before would show the old version's `xmax`, and so whether only one transaction followed. But then a node would always have a transaction open on the catalogs, which holds up `CREATE INDEX CONCURRENTLY` and cleanup whenever it is paused. That was not built.

**Test.** `TestAJoinedDoubtGivesEachSubscriptionItsOwnReason`, and `fence/reload_test.go`. `fence/open_test.go` shows what is open.

A tester (a model) also saw `CREATE EXTENSION pg_trgm` and `btree_gist` reset everyone. That cause has not been looked for.
