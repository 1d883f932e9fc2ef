# The application's casts from text ran in the source's SQL

**How it showed.** A cast such as `text` to `int` that the application had created replaced PostgreSQL's own conversion in the setup's and the
reader's statements.

**Cause.** They converted text with `::`.

**Fix.** They call the input functions, as in `int4in(textout(x))`.

**Test.** `TestSetupIgnoresTheDatabasesDefaults`.
