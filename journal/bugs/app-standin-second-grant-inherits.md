# On the stand-in, a second GRANT undid INHERIT FALSE

**Found by** a tester (a model) that wrote an application.

**How it showed.** After `GRANT staff TO authenticated WITH INHERIT FALSE` and a plain repeat of it, a subscriber read the payroll. PostgreSQL gives `42501`.

**Cause.** A second grant was taken for a first, and started from the member's default.

**Fix.** It changes only the options that it names. A membership that an earlier release's directory left in doubt still takes the default, since that grant is its remedy.

**Cost.** None. A membership that was already changed cannot be told from a meant one, so the changelog says to repeat the first grant.

**Test.** `repeated.sql` in `pgwire`'s `TestScripts`, in both directions.
