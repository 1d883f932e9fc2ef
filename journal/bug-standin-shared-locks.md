# On the stand-in, SKIP LOCKED leaves out rows that others only share

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

**How it shows.** While one transaction holds a row `FOR SHARE`, another's `FOR SHARE SKIP LOCKED` leaves it out, `NOWAIT` fails, and a plain `FOR SHARE` waits.
`FOR KEY SHARE` does the same, and also conflicts with updates that keep the keys.

**Cause.** Both take the row's exclusive lock, as `FOR NO KEY UPDATE` does.

**What was tried.** `FOR SHARE` shared the row's lock, and `FOR KEY SHARE` those of its keys. Testers (models) broke three versions of that.
`FOR KEY SHARE` returned an old row, and then never ended on a busy table. In the last, 1,178 of 1,547 transactions that took it through an outer join and
then updated the row got `40P01`, where PostgreSQL gave none. An exclusive lock never lets through what PostgreSQL keeps away, so the fix was undone.

**Test.** `TestSkipLockedKeepsARowThatOthersOnlyShare` is expected to fail. `waits.sql` in `pgwire`'s `TestScripts` has the cases that broke the fix.
