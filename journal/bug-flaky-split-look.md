# A look amid three migrations had a table copied

**Found by** CI, on PostgreSQL 15.

**How it showed.** `TestAddingOneColumnAndDroppingAnotherCopiesOnlyIfNamesCannotTellThemApart` saw a copy after `DROP spare`, `ADD fresh` and `DROP other`.
It did not recur in plain runs on busy cores. With random sleeps of up to 400 ms between a look's statements, it recurred within half a minute.

**Cause.** The test makes looks fail by locking a view that they read last, and let go 150 ms after the migrations. A slow look took its snapshot between two of them, and reached the view
only then. So two looks shared the migrations, and the second came within the first one's doubt. That happens in use too, and the copy was needless, for two reasons.

| cause | fix |
|---|---|
| Once a look had found a dropped column, the names of those that later looks found dropped were thrown away. | They are kept for as long as no old column has changed in another way. Each has then had its name since the doubt began. |
| The name of a column that an earlier look found dropped never proved that a row had it, since a new column may have taken that name. | A new column's field follows those of all old ones. So the name is proof if its field lies among those. |

The first fix alone would leave a copy whenever rows from before the first drop arrive after the second look.
Such rows still have their table copied if the column was the last of the old ones, and another has been added.

**The test was wrong too.** Its helper promises that the reader sees only how the migrations ended, and took a sleep for proof. It now holds the lock until each of the reader's transactions
from that time has ended. The cases and what they expect are the same.

**Tests.** `TestDroppedColumnsAreKnownByNameWhereverTheLooksFall` puts the looks at each choice of places, and decodes all rows after each. Three of its four choices failed before the fix.
`TestNamesNeverRuleOutTheTrueReading` fails if the bound on the field's place is off by one, or if it is used after a rename.

## The search for others

The tests of `source`, `fence`, `setup` and `e2e/host` ran on PostgreSQL 15 and 18, eight to twelve at once on six cores. A run is one test in a process of its own.
Most tests ran under ten times, so a rare failure would have been missed.

| condition | runs that passed | that failed |
|---|---|---|
| the code as it is, with or without the race detector | 1,565 | `TestAnswersOnPostgres` met this search's limit of 5 minutes, while still making progress. The suite allows 20 |
| random sleeps in the reader's rounds, looks and stream | 989 | the one above, before the fix |
| autovacuum each second, where a test leaves it on | 392 | none |

Under those sleeps, the tests that count answers which were not in doubt kept wide margins: 187 where 66 are needed, 562 for 333, and 681 for 40.

**Wrong guess:** that the look which follows a new partition's publication could take the next migration's policy for one that came and went, and so fail the test of random migrations.
It did not in over 100 runs with sleeps in the publisher too. A look asks about tables that changed after its snapshot only if a relation has changed, and a publication changes none.
