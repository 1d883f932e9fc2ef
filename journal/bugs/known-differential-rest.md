# Fresh seeds of the differential tests still differ now and then

**Found by** `TestCatalogsAgainstPostgreSQL`, on PostgreSQL 18. [The journal](../differential-test.md) had put the rate at one query in 25,000.

| seed | PostgreSQL | Fanlight | cause | now |
|---|---|---|---|---|
| 7200028 | `NULL` | `22P02` | A strict SQL function got `NULL`, and its body had a constant that fails. We raised that as if PostgreSQL had expanded the call. It does not if the body leaves an argument unread, is not strict throughout, or has a `FROM`. A body that the role may not read gave a false `42501` in the same way. | Fixed. |
| 7200026 | `23514` | `42501` | A policy fails on two rows in two ways. | Either error may come. |

**Test.** `TestAStrictFunctionThatIsNotExpandedComputesNoConstantForNull`.
