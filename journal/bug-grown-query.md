# A query that had outgrown the limits on a start cost its connection steps

**How it showed.** A live count grew by ordinary commits until a fresh start would pass `--max-query-time` or `--max-examined-rows`. A resume then reset the connection's other query as `mismatch`. A refresh of an unread claim ended the count with 54000. Found by a tester (a model) of the core.

**Cause.** A resume took any error for a wrong result. A refresh computes each window again for the new security context, and did so under the limits on a start.

**Fix.** At a resume, a query that is past a limit stays stale while the others are replayed. At the present it ends, or gets the reset `expired` if it fits again. A window that moves within a node has eight times both limits.

**Cost.** Such a move can take eight times as long. A query that has grown past even that still ends, since nothing else would bound the work.

**Test.** `engine`'s `TestAQueryThatHasOutgrownAStartCostsTheOthersNoStepAtAResume` and `TestAQueryThatHasOutgrownAStartOutlivesARefreshOfUnreadClaims`.
