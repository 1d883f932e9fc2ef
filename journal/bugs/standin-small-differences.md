# Small differences of the stand-in's locks and migrations

**Found by** a tester (a model) of the operator's tools.

| showed | cause | fix |
|---|---|---|
| After a wait, `LEFT JOIN … FOR UPDATE OF` paired the new row with one that its `ON` did not match | Only the `WHERE` was checked again | The statement runs again on a newer snapshot |
| `CREATE TABLE AS` dropped collations and domains | Only names and types were taken from the query | Both are taken |
| After `ALTER TYPE` from `int` to `text`, the default `'007'` gave `007` | Its text was read as the new type | It is cast to the old type first |
| A unique index outlived a column that it included | `INCLUDE` was not stored | It is stored, in an optional field |
| A foreign key between types that need a conversion got `42804` | No case for it | It gets `0A000` |

**Cost.** The locking query gives the answer of a statement that began after the other's commit. PostgreSQL pads the row with NULL there. An index from an earlier release has no record of its `INCLUDE`.

**Test.** The ends of `conflicts.sql` and `columns.sql` in `pgwire`'s `TestScripts`, and `ddl`'s `TestRefusalsNameTheConstruct`.
