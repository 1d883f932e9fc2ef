# A few rare queries get another error than PostgreSQL's, or none

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

Comparing bit strings and `RANGE` offsets with PostgreSQL 18 showed these. None shows a row that the user may not read.

| query | PostgreSQL | Fanlight | cause |
|---|---|---|---|
| A SQL function returns a table's row with a bit string of the wrong length | `22026` | the row | The catalog does not describe that length. |
| `$1::bit(2) = b AND $1 = b` | rows | `42883` | The cast makes the parameter `text`. |
| `RANGE NULL PRECEDING` over no rows | `22004` | no rows | The offset is checked for each row. |
| `rank()` over `RANGE -1 PRECEDING` | rows | `22013` | The same, though `rank` needs no frame. |
| `RANGE '3000000000' PRECEDING` over an `integer` | `22003` | rows | Each integer's offset is read as a `bigint`. |

They are open. Refusing the first would also refuse `SELECT *` in any function that returns such a table, so it needs the length in the catalog. No fix was tried for the others.
`TestAFunctionsRowHasItsBitStringsLength` shows the first.
