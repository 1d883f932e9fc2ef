# Small differences from PostgreSQL's SQL

**How they show.**

- A column that holds a table's whole row has the type `record`, where PostgreSQL names the table.
- `variance` of numerics near 1e131071 gives `22003`, where PostgreSQL answers.
- A function that calls itself gives `54001`, even if it would end. Functions are expanded while a query is planned.
- `GROUP BY` the columns of a replica identity is accepted like a primary key, where PostgreSQL gives `42803`. That was seen once.

**Open.** No fix was tried.

**Test.** `planner`'s `TestSmallDifferences` is expected to fail on the first three. The stand-in does not show the last.
