# One row that PostgreSQL cannot print stopped every table

**How it showed.** A `jsonb` or `bytea` value whose text is over 1 GB, or a row filter that fails, made the sender fail at the same place for ever.
With the row in a table, a first copy never ended.

**Cause.** A sender's error was always retried, and one table's error failed the whole first copy.

**Fix.** In the first copy, an error of one table's statement marks only that table, which is tried again beside the stream. Three failures of a
stream of whole commits right after the same commit start a new history. A cancelled statement does not count. After five refusals of a table's
copy, the catalog carries their SQLSTATE, and its queries end with `55000` and its name. The message is left out, since it may quote a row.

**Cost.** Each write of such a row resets every subscriber, since no stream can skip it. Its table's queries fail until the row is
gone. The stored catalog has one more optional field.

**Test.** `TestARowThatCannotBePrintedCostsOnlyItsTable`, `TestQueriesFailWhileTheirTableCannotBeCopied`.

**Open.** The reset stays, and that test marks it. The sender fails before it sends anything of the commit, and skipping a commit would lose its other rows.
