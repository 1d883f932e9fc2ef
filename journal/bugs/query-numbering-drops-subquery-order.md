# A view that numbered an ordered subquery lost that order

**Found by** a tester of the fixes, whose fuzzer of ordered subqueries had 170 differences in 1,800 views. No release had it.

**How it showed.** A leaderboard from `row_number() OVER ()` over `(… ORDER BY score DESC)` came shuffled, and its `LIMIT 3` took other rows.

**Cause.** [Rows are hashed anew](list-places-rank.md) once their numbers meet a hidden value. That hash went before all of the order that was carried up, also before the keys that the view spells out.

**Fix.** The binder notes which keys an `ORDER BY` or a `UNION ALL` spells out, and the hash follows those.

**Weighed.** Putting it after the whole order is shorter. But that order can hold the old hashes, as for a lateral join, and the rows would again rank what their numbers look up. Cutting at the first hash misses those that a union carries in its columns.

**Test.** The cases with `OVER ()` in `TestAListKeepsItsOrderWhereThatRanksNothing`.
