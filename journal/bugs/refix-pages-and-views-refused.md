# The fixes for ties and hidden rows refused some queries

**Found by** a tester (a model) of those fixes. The causes are from reading, and the open ones were seen once.

| showed | cause | now |
|---|---|---|
| A page with its total, read twice, got `54000`. | The window's column was among the limit's ties. | It is left out. No test shows that. |
| `to_jsonb(row) - 'key'` and `json_each` got `0A000` around a list. | They counted as [cutting it](query-definer-order-ranks-hidden-value.md). | They no longer do. |
| `a.x + b.y = peek()` got a needless `42501`. | It was taken for estimated. | Fixed: `TestADeniedBodyFailsThoughNothingReadsItsValue`. |
| `big LEFT JOIN union_view LIMIT 3` got `54000`. | The union's turns ordered the join. | They [only break ties](refix-ties-still-wrong.md). |
| So did a numbered page that is read twice. | The shared ties made the limit's order longer than the window's. | The limit passes the window first. |
| So did a left join to a `DISTINCT ON` view. | `Ties.Taken` had a wide column that nothing reads. | The search follows only the definitions that are read. |
| So did a view's join of 12,000 rows with two subqueries that can fail. | [Their trials](refix-fallible-where-quotes-hidden-row.md) took a subplan for each row. | The first condition needs none, and a subquery that reads no row is tried once. |
| 14 chained `sum() OVER ()` got `54001`. | `chooserSearch` doubled at each. | It carries a flag. |
| An unread aggregate over a keyless table gave `22012`. | The group's ties took its columns. | They leave out unread ones that can fail. |

**Tests.** `TestTiesMakeNoPageHoldItsTable`, `TestWindowsOverWindowsArePlanned` and `TestWhatNobodyReadsBreaksNoTies`. The tester's 34 large queries were also run on a node with a limit of 12 MiB, beside b3c56ee2.

**Cost.** A second condition whose subquery reads the row still takes a subplan for each distinct value.
