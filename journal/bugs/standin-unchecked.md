# The stand-in checked more, or less, than PostgreSQL

**Found by** a tester (a model) that ran the same statements on both.

| How it showed | Cause | Fix |
|---|---|---|
| `CREATE TABLE AS` gave `23502` where an outer join left NULL in a `NOT NULL` domain. | It filled the table with a plain `INSERT`. | The fill checks no domain. An update checks those that it sets, and a new index or constraint none. |
| A write needed no `EXECUTE` on a generated column's function, and a conflict's `WHERE` no `SELECT`. | Both were bound as stored text. | A write asks for both. |
| Under `REPEATABLE READ`, `DO NOTHING` lacked `40001` beside an update that kept the key. | It waited only for the key's lock. | It also waits for the row's. |
| A `NOT VALID` constraint from an earlier release failed `ALTER COLUMN … TYPE`. | That release did not store the mark. | A constraint that rows fail before a rewrite is not checked after it. |

**Cost.** A rewrite scans once more for each check and foreign key. That `DO NOTHING` also waits for `SELECT … FOR UPDATE`, and on a table without a key for any
update, which PostgreSQL's does not.

**Tests.** `pgwire/testdata/unchecked.sql`, `TestACheckThatAReleaseDidNotMarkNotValidAllowsANewType`.
