# The fixes for ties and hidden rows refused some queries

**Found by** a tester (a model) of those fixes. The causes are from reading, and the open ones were seen once.

| showed | cause | now |
|---|---|---|
| A page with its total, read twice, got `54000`. | The window's column was among the limit's ties. | It is left out. No test shows that. |
| `to_jsonb(row) - 'key'` and `json_each` got `0A000` around a list. | They counted as [cutting it](bug-query-definer-order-ranks-hidden-value.md). | They no longer do. |
| `a.x + b.y = peek()` got a needless `42501`. | It was taken for estimated. | Fixed: `TestADeniedBodyFailsThoughNothingReadsItsValue`. |
| `big LEFT JOIN union_view LIMIT 3` gets `54000`. | The union's turns order the join. | Open. |
| So does a left join to a `DISTINCT ON` view. | `Ties.Taken` has a wide column that nothing reads. | Open. |
| So does a view's join of 12,000 rows with two subqueries that can fail. | [Their trials](bug-refix-fallible-where-quotes-hidden-row.md). | Open. |
| 14 chained `sum() OVER ()` get `54001`. | `chooserSearch` doubles at each. | Open. |
| An unread aggregate over a keyless table gives `22012`. | The group's ties take its columns. | Open. |

The open ones have no test, and no fix was tried.
