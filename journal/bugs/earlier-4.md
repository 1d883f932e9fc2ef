# earlier-4: faults that were found in work that was never released

**How it showed.** Work after 5b3f869 mixed fixes with features and speed work, and did not land. It is in git's history, merged so that none of it is in the tree. Its notes and its changelog named faults that 5b3f869 has too.

**Fix.** Each part of the code was compared with that work, and its fixes were brought over with their tests. The comparison went by its changelog, journal and tests where the whole difference was too large to read, so a fix that none of those names may have been missed.

| fault | file |
|---|---|
| An application's cast from text ran inside the description | [bug-earlier-4-casts-from-text.md](earlier-4-casts-from-text.md) |
| A session's first temporary table reset readers of its namesake | [bug-earlier-4-first-temporary-table.md](earlier-4-first-temporary-table.md) |
| A GRANT failed when it met the reader's ALTER TABLE | [bug-earlier-4-grant-meets-identity.md](earlier-4-grant-meets-identity.md) |
| A resume that was due a reset lost its subscriptions inside a doubt | [bug-earlier-4-reset-inside-doubt.md](earlier-4-reset-inside-doubt.md) |
| A node that was started at once after a kill exited | [bug-earlier-4-restart-after-kill.md](earlier-4-restart-after-kill.md) |
| A new node stopped if the database was slow | [bug-earlier-4-slow-first-contact.md](earlier-4-slow-first-contact.md) |
| The application's casts from text ran in the source's SQL | [bug-earlier-4-source-casts.md](earlier-4-source-casts.md) |
| A probe spared a row on which a helper fails | [bug-earlier-4-spared-row.md](earlier-4-spared-row.md) |
| NULL met a domain, a collation or a later cast in another way than in PostgreSQL | [bug-earlier-4-strict-null.md](earlier-4-strict-null.md) |

Others have their own ids: earlier-3, edge-10, flaky-2, postgres-14, 17 and 18, promises-4, sql-13, sql-14 and windows-9.

**Not brought over.** A timer that marks the Go client's results while its own goroutine gets no core. `Result` asks the clock, and so is right meanwhile, and the promise excludes a process that is not running.

**Left as it is.** `go test ./e2e -run LiveCatalogs -seed 77099 -seeds 1 -steps 500` still reports a difference. Its rows break two constraints, and which of several errors comes is open in PostgreSQL too.
