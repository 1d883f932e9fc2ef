# The reader fails a restore through psql

**Found by** a tester of the operator's tools: `publication "fanlight" already exists`.

**Cause.** A restore was known by its present statement, which the nodes' role cannot see. While rows loaded, the reader made the publications again.

**Fix.** When both publications are first missed, the reader notes the sessions that could have dropped them. It waits while one of those copies, holds a lock of DDL or is a busy `psql`, and for 5 s more. `status` names it.
A wider pattern of statements was tried first, and a trial without the note let any later `psql` keep results stale.

**Cost.** If you drop both publications by hand, your session's next statements delay their repair.

**Test.** `TestThePublisherWaitsOnlyForSessionsThatMayBeRestoring`.
