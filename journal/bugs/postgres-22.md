# Rows were lost while a table was in the schema fanlight

**How it showed.** A table that was moved there, written and moved back lacked those rows.

**Cause.** The decoder took any table in that schema for Fanlight's own.

**Fix.** It does so only on the stand-in. On PostgreSQL none of Fanlight's tables is published.

**Cost.** None.

**Test.** `TestATableThatPassesThroughFanlightsSchemaKeepsItsRows`.
