# On the stand-in, SKIP LOCKED left out rows that others only shared

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

**How it showed.** While one transaction holds a row `FOR SHARE`, another's `FOR SHARE SKIP LOCKED` leaves it out, `NOWAIT` fails, and a plain `FOR SHARE` waits.
`FOR KEY SHARE` does the same, and also conflicts with updates that keep the keys.

**Cause.** Both took the row's exclusive lock, as `FOR NO KEY UPDATE` does.

**What was tried.** `FOR SHARE` shared the row's lock, and `FOR KEY SHARE` those of its keys. Testers (models) broke three versions of that.
`FOR KEY SHARE` returned an old row, and then never ended on a busy table. In the last, 1,178 of 1,547 transactions that took it through an outer join and
then updated the row got `40P01`, where PostgreSQL gave none. An exclusive lock never lets through what PostgreSQL keeps away, so the fix was undone.

**Fix.** A row has two locks, which give PostgreSQL's four strengths. `FOR SHARE` shares the row's lock, and any write takes it. `FOR KEY SHARE` shares the lock of the row's identity,
which a delete, a change of a key and `FOR UPDATE` take. `FOR KEY SHARE` returns the snapshot's version, as PostgreSQL does. It follows the row only if `written` has a write that conflicts with it.
That is what the earlier attempts missed: they always sought the newest row. A sharer also passes a writer that waits, or `SKIP LOCKED` would still skip a row that is only shared.

**Not chosen.** The prototype shared the locks of the row's unique keys. A key that is NULL has no lock, so an update that set it passed. `FOR UPDATE` would also have taken every key, and made each
`ON CONFLICT DO NOTHING` wait. And it ran the statement again on the locks' stamps, which unrelated rows share.

**Cost.** One more lock for each row that is deleted, gets a new key or is locked `FOR UPDATE`. For 200,000 rows, in three runs on three cores of a busy machine, `FOR UPDATE` took 102 to 117 ms before and 143 to 214 ms after.
A delete took 284 to 379 ms before and 346 to 460 ms after. [Tallyhouse](standin-reruns.md) showed no difference. A table without a primary key still has one exclusive lock, for which `SKIP LOCKED` waits.

**Test.** `TestSkipLockedKeepsARowThatOthersOnlyShare` and `TestThoseWhoShareAKeyThroughAnOuterJoinMayAllUpdateItsRow`. In `pgwire`'s `TestScripts`, `row-locks.sql` has 12 locks and writes against each strength, and `waits.sql` the cases that broke the earlier fixes.
