# A left-out column comes back after a detach, a rename or a restore

**Found by** a tester of the operator's tools and a tester of the copies, each alone. This file has the design for the whole family.

**How it showed.** With `--leave-out public.payments.card`, a partition's `card` was copied and served after `DETACH PARTITION`.

**Cause.** Left-out tables were remembered in the database, with their aliases and descendants. Columns were remembered only by the reader's last catalog, and only where a pattern named that very table.
So a partition had nothing to keep, a first copy forgot all, and `fanlight check` never knew.

**Options.**

| option | verdict |
|---|---|
| Give each member of a family the pattern, in the reader's catalog | It mends this one case, and not the restore or `check`. |
| Follow the pattern's table as a left-out table is followed, and match columns in it | Under `public.*.ssn` the record would list every table, and each move would make a publication. |
| Remember the whole family, parents and siblings too | A parent would lack the column for good, after the one partition that was named had left. |
| **Columns are entries of the same record as tables** | Chosen. Restores, the nodes' memory and the server's copy then needed no change. |

**Fix.** `fanlight.left_out_parts` gives all that a pattern names or has named, with descendants, for tables and for columns. A column is known by its table's OID and its number, and by its name.
A table that nobody saw under its name is [judged by its traces](renamed-left-out.md) as before, and loses only the matching columns. A column that was added and renamed between two looks is found by the dead rows of `pg_attribute`.
`reach.Mark` adds the parents and siblings, for the reader and for `check`, `explain` and `types` alike.

**Wrong guess.** I meant to delete the catalog's `LeftOut`. But a column that was renamed under the last release is known nowhere else, so the upgrade itself would have served it. The reader now tells the record what its catalog leaves out.
That also covers the moment between a look and the publisher's next pass.

**Found on the way.** A pattern for columns that matched none was taken for a table's, so each new table that was renamed stayed out whole. And one heir's own column took its sibling's namesake with it.

**Cost.** The setup's edition rises to 3. Each rename or detach of a left-out column makes one empty publication, as a table's does, and the name stays out.
These are the milliseconds with 4,000 tables on PostgreSQL 18, as the range of three runs on a busy machine. A first version joined all of `pg_attribute`, and took twice as long for one column.

| left out | a look, before | now | `keep_options`, which delays no commit, before | now |
|---|---|---|---|---|
| one column | 72 to 85 | 59 to 77 | 70 to 76 | 77 to 95 |
| 1,000 tables and 2,000 columns | 211 to 230 | 245 to 281 | 158 to 180 | 348 to 383 |

**What remains.** A column that is renamed, dumped and restored while no node or setup looks has lost both its name and its OID. That is [known-32](known-32.md).

**Tests.** `TestNoRenameDetachOrRestoreBringsBackWhatIsLeftOut` generates migrations over a marked value. `TestAColumnThatNobodySawUnderItsLeftOutNameStaysOut` and `TestTheRecordLearnsWhatOnlyTheReadersCatalogLeavesOut` have the rest.
