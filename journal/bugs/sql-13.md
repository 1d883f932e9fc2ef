# Wrong values in edge cases

**How it showed.** A later subquery in `FROM` lost its order. An ordered sum of floats had other last digits. An inner join's `USING` column came from the wrong side. Unnamed `OUT` parameters had no names. A name hidden by a join's alias gave `42712`. An interval's rounding and `width_bucket` wrapped around. `TM`, `FM9,.9`, `exp` and a power near a midpoint differed.

**Cause.** Each imitated PostgreSQL by guess.

**Fix.** Each now follows PostgreSQL. A lateral side's order follows the key of the rows before it, as in a nested loop. Floats in a stated order are rounded at each row. Two rare forms are refused: a power that lands on a midpoint, and a stored `ROW` beside a `USING` alias with as many columns, which PostgreSQL prints alike.

**Cost.** An ordered float aggregate holds its rows, and adds them all again at each change. A join with an ordered subquery sorts by that order.

**Test.** `edges.sql` and `guards.sql` in `TestAnswers`, and the cases `postgres-order-of-later-subquery`, `postgres-ordered-float-sum`, `postgres-join-columns-and-extreme-values` and `postgres-templates-and-last-digits`.
