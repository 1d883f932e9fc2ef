# A few rare queries got another error than PostgreSQL's, or none

**Found** by comparing bit strings and `RANGE` offsets with PostgreSQL 18. None showed a row that the user may not read, and none is in a release.

| query | PostgreSQL | Fanlight | outcome |
|---|---|---|---|
| A SQL function returns a table's row with a bit string of the wrong length | `22026` | the row | [Refused](opaque-modifiers.md). |
| `$1::bit(2) = b AND $1 = b` | rows | `42883` | The cast made the parameter `text`. It is now a bit string, and may still be written in hex. |
| `RANGE '3000000000' PRECEDING` over an `integer`, or such a parameter | `22003` | rows | An untyped offset was read as a `bigint`. It now has the key's type. |
| `RANGE NULL PRECEDING` over no rows | `22004` | no rows | It stays. |
| `rank()` over `RANGE -1 PRECEDING`, or any function where all keys are NULL | rows | `22013` | It stays. |

In the last two the offset is checked for each row, and the result does not need it. So [the fourth assumption](../../docs/reference/guarantees.md) covers them.

**Cost.** None: both fixes only choose a type while planning.

**Tests.** `TestAParameterHasTheTypeThatPostgreSQLInfers`, and `standard.sql` in `TestAnswersOnPostgres`.
