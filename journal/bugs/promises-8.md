# Resets where nothing that the query depends on has changed

**Found by** a review of 5b3f869, by models.

**How it showed.** With changes of several kinds in one span, every reset had the reason `schema`. `TRUNCATE`, an unrelated setting, a reload amid writes and an outage under an owner's login reset subscriptions too.

**Cause.** `Doubt.Join` kept one reason. The others guard against a change that was undone unseen.

A tester (a model) of the operator's tools found two more. A second `fanlight setup` reset the readers of a table named like one of its views, such as `members`. Under an owner's login an idle restart reset everyone, because any catalog that was logged in its span started the doubt.

**Fix.** A doubt keeps each name's reason. The setup's relations no longer count by their names. A restart resets only if rows were written in its span. So did a setting that no query reads, until that [gave a wrong answer](passing-setting.md). Until the commits have shown that, the logged stamp differs from the database there, so that a takeover forgets nothing.

**Cost.** None.

**Open.** Two grants in quick succession reset their table's readers, unless [one transaction](record-open-grant-resets.md) made both. So did `TRUNCATE`, [a reload or a restart amid writes](../reloads.md), and an unrelated setting. Each has a twin that must reset, and that leaves the same for a reader to see:

| harmless | twin | what both leave |
|---|---|---|
| a write, `TRUNCATE` | `REVOKE`, the write, `GRANT`, `TRUNCATE` | the table's row with its old grants, a new file and the last transaction's `xmin` |
| a write, `SET work_mem` | `SET search_path`, the write, `RESET search_path`, `SET work_mem` | the same row of settings, with the last transaction's `xmin` |
| a write, a reload or a restart | a new file, a reload, the write, the old file, a reload or a restart | the time of the last one |

An update in the same page leaves no index entry, so there is no grave. The logical log leaves out transactions that change only the catalog, and a gap in the IDs may be any other transaction. The versions in between can be read only from the page or the physical log, which takes a superuser, and the files' times take one too. But they can be [counted](../harmless-migrations.md), which ended the reset for a setting, a column, a grant and `TRUNCATE`. A snapshot from before would show the old version's `xmax`, and so whether only one transaction followed. But then a node would always have a transaction open on the catalogs, which holds up `CREATE INDEX CONCURRENTLY` and cleanup whenever it is paused. That was not built.

**Test.** `TestAJoinedDoubtGivesEachSubscriptionItsOwnReason`, and `fence/reload_test.go`. `fence/open_test.go` shows what is open.

## Extensions

A tester (a model) saw `CREATE EXTENSION pg_trgm`, `btree_gist` and `citext` reset everyone.

| cause | fix |
|---|---|
| An operator class of any index method counted as a new order of its type, such as `text`. | Only btree and hash classes count. |
| The schema of `citext` was a field that bore on everyone. | It bears on that name. |
| An overload put each use of its name in doubt: `=`, `max`, `%`. | Planning records an operator that the arguments may fit, and the base types of such a function. The name is spared if its version is the old one with just the new rows added, and no grave has it. |
| An operator's old versions counted as another that came and went. | As for functions, only a grave in another place counts. |
| A class that was not yet committed put everyone in doubt, if any operator or schema had changed since the last class. | Each look uses up that signal. A class's grave now doubts only sorts and groups of types that can be given a default class, such as `varchar`. |
| In a script of several extensions, the look for one took the next one's rows for graves. That reset a query with `=` in 4 of 4 runs. | A look that finds new graves of names starts again, until they go, stand still for 100 ms, or 750 ms have passed. Then 0 of 4 runs had a reset. |

Each look makes two more queries at most. A name that did come and go delays all commits by 100 ms, once. The tests are in `fence/extension_test.go`, and `TestAnExtensionResetsNoQueryThatCannotUseIt`.

What remains goes by name, since a grave shows neither its transaction nor whether that has committed. Five extensions create and drop an operator `~` in their
scripts. An extension whose transaction outlasts that wait, beside another change, leaves graves under all its names. `DROP EXTENSION` counts by name too,
because a cast to a type that has gone cannot be searched for.

## A column that comes and goes

A recording of clients amid 271 changes of columns had one reset that lay after its cause. A column that no query read was added and dropped, or the reverse, within 30 ms.
Rows are decoded by their number of fields until the doubt ends, so the next write did not fit, and the table was copied. All results were right.
While any change of a column reset all readers, that reset hid this one.

Not built: a row with only as many fields as there are lasting columns can have no others. That would spare the copy if the drop came last.
