# A quoted value that equalled a literal of a `ROLLUP` key gave other rows

**Found by** a tester of the fixes (a model).

**How it showed.** A function ran `EXECUTE` with `%L`, and named a `ROLLUP` key by its alias or gave it a number. If the value equalled that key's literal, a total had a value where PostgreSQL has NULL.

**Cause.** PostgreSQL matches expressions with keys once the value is in the text. [The test for that](core2-execute-with-rollup.md) read the parse tree, so it knew no alias, no position and no literal but a string.

**Fix.** `bind/quotedkey.go` replaces it, and works on the keys as they were bound. An expression can become a key only if it has that key's type and columns.
For such a pair, the plan compares each quoted value with the other side's literals, as texts and in the types that they are read as. It fails with `0A000` only if two are equal.

| weighed | why not |
|---|---|
| Follow aliases in the old test | It refuses at planning, for any value. `date_trunc(%L, day) AS period` beside any other string would have been lost. |
| Plan both readings, and choose as it runs | Each pair doubles the plan, for a text that names one expression twice. |

**Cost.** Those few values are refused. Texts that were refused for any value are now answered.

**Test.** The cases with `once` in `quoted-values.sql` of `TestAnswersOnPostgres`.
