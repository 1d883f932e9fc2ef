# EXECUTE took a value that was quoted twice for two values

**Found by** a tester of live windows (a model), against PostgreSQL 18.

**How it showed.** `EXECUTE format('SELECT date_trunc(%L, at), count(*) … GROUP BY date_trunc(%L, at)', unit, unit)` failed with `42803`, where PostgreSQL answers. Under `EXCEPTION WHEN others`, the handler's value came with no error.

**Cause.** Each quoted argument got a marker of its own. PostgreSQL sees the values, and takes equal literals for one expression.

**Fix.** Equal arguments share a marker, also between `%L` and `quote_literal`. Two other values may still be equal when the text runs. So whatever turns on that is refused with `0A000`, which no handler takes:

- the errors `42803`, `42P10` and `42702` of a text with markers;
- grouping sets with a literal, beside another literal, if one of the two is a marker. Equality there decides whether an expression is `NULL` in a total, with no error either way;
- `=` with a marker under `transform_null_equals`, where a `NULL` value would make it `IS NULL`.

**Cost.** A text with markers that really has one of those three errors gets `0A000` for it.

**Test.** `quoted-values.sql` in `TestAnswersOnPostgres`.
