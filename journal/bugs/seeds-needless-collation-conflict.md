# Some comparisons of citext and of rows gave 42P22

**Found by** a tester (a model), with fresh seeds of the differential test.

| showed | cause | fix |
|---|---|---|
| `a = b` on `citext` columns of two collations | Every equality was taken to need a collation. | `comparedWith`, which all forms of comparison pass, exempts `citext`. Its order still fails, through its sort key. |
| `(n, x) < (2, y)` where `n` is NULL | The comparison is restated with `OR`, which goes on after a NULL. | Later fields that can fail run only where the earlier ones are equal. That covers a division by zero too. |

**Cost.** One more comparison in such a row. The first conjunct, which a keyset page needs, is as before.

**Test.** `conflicts.sql` in `TestAnswersOnPostgres`.
