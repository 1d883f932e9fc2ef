# A report with `ROLLUP` and `%L` was refused needlessly

**Found by** a tester (a model), on a real node. No release had it.

**How it showed.** `EXECUTE` of a text with `ROLLUP (to_char(day, 'YYYY'))` and `FILTER (WHERE status = %L)` gave `0A000`.

**Cause.** [The test for values that may equal a key's literal](share-execute-quotes-value-twice.md) counted every quoted value, wherever it stood.

**Fix.** It leaves out those inside a common aggregate, and one that stands alone after it, as in `count(*) >= %L`. [A later fix](rollup-alias-meets-quoted-value.md) replaced that test.

**Test.** `TestQuotedValuesInAggregatesGoWithARollup`.
