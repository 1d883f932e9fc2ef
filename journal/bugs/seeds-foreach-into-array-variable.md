# FOREACH into an array gave a value

A tester of queries and functions found it. PostgreSQL gives `42804`.

**Cause.** The variable's type was not looked at.

**Fix.** A check before the first round. PostgreSQL allows a domain over an array, and so does this.

**Test.** `unreached.sql` in `TestAnswers`.
