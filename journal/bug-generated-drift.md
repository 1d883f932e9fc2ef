# A generated column had other values than those stored

**How it showed.** On PostgreSQL 15, `gross numeric(10,2) GENERATED ALWAYS AS (net * 1.19) STORED` was widened to `numeric(12,4)`. PostgreSQL then had 11.8900, and
Fanlight gave 11.8881, for good, also if the change came before the setup. Under a policy on such a column, a user got a hidden row. A generated `f::text` was
wrong too if its writer had `extra_float_digits = 0`. A tester (a model) of the core found both.

**Cause.** Before version 18 the log lacks generated columns, so nodes compute them from today's expression and type. A change of the type only converts the stored
values, and leaves no trace in the catalogs. The copy never read the column.

**Fix.** Each copy has PostgreSQL compare the stored values with the expression's, at the copy's snapshot. A column that differs in any row is refused by name, also through a
parent. Any change of its type starts a copy, even one without a rewrite. Before 18, a column that has the text of a float or a `bytea` is always refused.

Keeping the copied values would not be exact. An update computes the column again only if it sets one that it depends on, even to the same value, and the log does not show that.

The comparison is not made where it could run a less trusted role's function as the engine, through an index, statistics, a domain's check or a cast. There, or if it fails,
the column is refused only on [a sign of a change](bug-generated-refused.md). A difference with an extension's operator that the printed text cannot name, as in `NULLIF` on `citext`,
counts unless the transaction that made the table also stored the expression.

**Cost.** A copy scans the table once more for each such column, under its lock. A change of such a column's type copies the table, where one without a rewrite did not.
The catalog document has three more optional fields.

**Still open.** Where no comparison is made, a change of the type is missed if the cluster did not see it and the catalogs show no sign of it. That is so for a change before the first copy, or before a new copy of all tables, above all to a column that was added later or is the table's last.
Refusing all of those columns would refuse every ordinary one beside an index on a function of the application's, under a setup by a superuser. On 18, the columns that nodes compute for that reason are
not refused for the text of a float or a `bytea`, since the planner cannot tell them from virtual ones. Zone files or a collation library that change after a copy are not compared until the next.

**Test.** `TestAGeneratedColumnIsNeverWrongAfterAChangeOfItsType`, `TestAPolicyDoesNotGoByADriftedColumnOfAPartition` and `TestAGeneratedColumnIsNeverWrongForAWritersSettings`, on 15.
`TestGeneratedColumnsThatCannotBeCompared` also shows the first open case, on any version.
