# A whole row in a view had made-up names

**Found by** a tester (a model) that compared answers with PostgreSQL 15 and 18.

**How it showed.** A view of `SELECT to_jsonb(t) FROM (SELECT * FROM customers c JOIN orders o ON …) t` gave `{"id": 1, "id_1": 7, …}`
where PostgreSQL gives `{"id": 7, …}`. So did `BEGIN ATOMIC` bodies, and policies, which could then show the wrong rows. It held for the row of a subquery, a `WITH` query, a join's
alias or a function. Two `FULL JOIN … USING (k)` in one definition gave the key `k_1` although no name repeated.

**Cause.** Definitions are read as PostgreSQL prints them. It adds column aliases to make names unique, while a whole row keeps the
names in the stored tree. The text does not say which aliases the author wrote.

**Fix.** If a tree uses a whole row that has no named type, its bindings list the alias and column names of each subquery, join and
function. The binder takes the names from the item that could have been printed as the one it has.

**Cost.** The catalog document has the optional field `rows` for those definitions. [Three rare forms](../../docs/reference/sql.md#names) are
refused, since the text cannot be matched with the tree. That holds even where the names would not have shown, as in `count(j)`.

**Later columns.** A join is printed with its tables' present columns, while its row has those of the old ones that are left. If a table's
last column is dropped and made again under its name, the names match, and the row of the join's alias had a field that PostgreSQL
leaves out. Matching by name was tried for added and renamed columns too, and cannot tell a rename from a drop and an addition, so those
are refused. Telling all of them apart takes each join's column numbers, followed down through the nested tree, which patterns cannot do.

A difference with another cause showed beside it. Once a table gains a column, an older view of the whole row of an inlined
`RETURNS SETOF` function of that table had the column's value. PostgreSQL 15 gives NULL there, and 18 fails with `XX000`.

Both are now refused until the definition is made again. The bindings have the width that each table and function had in the stored tree, dropped columns
included, and a function has the count of its result's dropped columns. A greater width today means a later column, whatever its name. A function that PostgreSQL does not inline gives the column's value on 15 and 18, and is still served.

Refusing each join with a dropped column in a table was tried first. It refused a right answer of `whole-rows.sql`, and making the view again would not have helped.
The cost is two optional fields in the catalog document, and a needless refusal if a definition gives one alias to two items of different widths.

**Tests.** The case `ddl-whole-rows-in-definitions`, and `whole-rows.sql` and `outdated-rows.sql` of `TestAnswersOnPostgres`.
