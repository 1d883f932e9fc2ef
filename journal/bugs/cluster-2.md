# One row that PostgreSQL cannot print failed the first copy of all tables

**How it showed.** A `jsonb` or `bytea` value whose text is over 1 GB, or a row filter that fails, made the sender fail at the same place for ever.
With the row in a table, a first copy never ended.

**Cause.** A sender's error was always retried, and one table's error failed the whole first copy.

**Fix.** In the first copy, an error of one table's statement marks only that table, which is tried again beside the stream. Three failures of a
stream of whole commits right after the same commit start a new history. A cancelled statement does not count.

**Cost.** Each write of such a row resets every subscriber, since no stream can skip it. Its table's readers stay stale or loading until the row is
gone, and the log names the table.

**Test.** `TestARowThatCannotBePrintedCostsOnlyItsTable`.
