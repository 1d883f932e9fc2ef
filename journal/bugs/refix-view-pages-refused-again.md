# Pages of views over tables with policies read the whole join

**Found by** a tester (a model) of [the fix for computed secrets](query-set-function-order-ranks-hidden-value.md), which caused it.

| showed | cause | now |
|---|---|---|
| `LIMIT 5` of a computed column of a join got `54000` at a million rows. | A column that only a policy hides made the key that it is joined with secret. | Taken back: that needs a missing grant. So [such a view's order tells the link](refix-lookup-order-ranks-hidden-column.md). |
| `split_part` of a list over such a join got `0A000`. | The same. | That needs a missing grant too. |
| A page of `GROUP BY org, id` held all groups. | The secret `org` came first in their identity. | It is left out beside its table's key. |
| A page of a lateral join held all rows of one status. | The key's hash was indexed only as the first sort key. | It is wherever it stands for the key. |
| A union of 60 sides with `unnest`, read twice, got `54001`. | Each side added columns to all later ones. | Past 8 they add only numbers. One of 100 sides with a limit, read twice, still gets it. |

**Left as it is.** A `VALUES` list that is joined to an ungranted column, and shown only through a function, no longer orders the join. SQL promises no such order, and it would tell the hidden value.

**Tests.** `TestPagesOfViewsOverTablesWithPoliciesFollowTheirKeys` and `TestALongUnionOfFunctionsIsPlanned`.
