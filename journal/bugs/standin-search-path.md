# The stand-in dropped a search path, and emptied another table

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A client logged in with `search_path=test` and ran `DELETE FROM jobs`, which emptied `public.jobs`. So did one that set the path before the schema was made.

**Cause.** The stand-in looks for names only in `public`. A login dropped the settings that `SET` would refuse, and `SET` looked only at the schemas of that moment.

**Fix.** Such a login gets `0A000`. Each statement checks the path again.

**Cost.** While a path that was given has a schema before `public`, or one with functions after it, every query is refused, even with qualified names.

The same tester found three smaller faults, which are fixed too. An owner's grant on a column did not pass to the next owner, so a former owner could still read it.
An identity column could lose `NOT NULL`. A transaction could change its isolation, or begin to write, after a query.

**Test.** `pgwire`'s `TestNoStatementRunsUnderAPathThatLeadsElsewhere`, and the ends of `owners.sql` and `transactions.sql` in `TestScripts`.
