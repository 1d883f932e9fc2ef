# A varchar under a nondeterministic collation picked overloads as text

**Found by** a tester (a model), with fresh seeds of the differential test.

**How it showed.** With `kind(varchar)` and `kind(anyelement)`, such a column gave `42725`. PostgreSQL calls the first.

**Cause.** `identify` took every type under such a collation for `text`.

**Fix.** It goes by the column's own type, so the call is refused by name, as other expressions on such a column are.

**What failed.** That alone made `name = 'ann'` fail at a cast from `varchar`, with a message that no longer named the collation. The cast now names it.

**Test.** `icu.sql` in `TestAnswersOnPostgres`.
