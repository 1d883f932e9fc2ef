# On the stand-in, a migration skipped a check or lost a column

**Found by** a tester (a model) for the check, and a fixer (a model) that ran the same statements on PostgreSQL 18 for the rest.

| How it showed | Cause | Fix |
|---|---|---|
| `ALTER COLUMN … TYPE` passed a `CHECK` that a row already failed, as after its function was replaced. | Any such check was taken for an earlier release's `NOT VALID`. | A check now records that it was validated. A new type checks those that read its column, and no others. |
| `ADD IF NOT EXISTS c, DROP c` left no column, where PostgreSQL makes a new one. | Columns were dropped in the statement's order. | They are dropped before any is added. |
| After `ALTER SEQUENCE … MINVALUE 10`, `nextval` gave 1. | New limits were not compared with the value. | They are, and the statement gets `22023`. |
| A `setval` after `ALTER SEQUENCE` outlasted the rollback of both. | Only a restart made a new counter. | Each change of a number does. |

**Cost.** A check has one more optional field in the catalog. One from an earlier release that a row fails is still taken as `NOT VALID`, since nothing stored tells otherwise.

**Test.** `migrations.sql` in `pgwire`'s `TestScripts`, and `TestAnAlteredSequenceKeepsItsValueThroughAPowerCut`.
