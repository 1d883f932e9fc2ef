# A query that had outgrown the limits on a start cost its connection steps

**How it showed.** A live count grew by ordinary commits until a fresh start would pass `--max-query-time` or `--max-examined-rows`. A resume then reset the connection's other query as `mismatch`. A refresh of an unread claim ended the count with 54000. Found by a tester (a model) of the core.

**Cause.** A resume took any error for a wrong result. A refresh computes each window again for the new security context, and did so under the limits on a start.

**Fix.** A window that a client already holds has eight times both limits, at a refresh and at a resume. A second tester (a model) showed that `CREATE INDEX`, or an error of another query in its set, still ended it. So it has them at a migration and at a rebuild too, unless it passed a limit at that commit itself, or a scan that it reads did. A third found that such a scan's failure counted against every window. One that is past a limit at a resume all the same stays stale while the others are replayed. At the present it ends, or gets the reset `expired` if it fits again.

**Cost.** A refresh, a resume, a migration or a rebuild can take eight times as long. A query that has grown past even that still ends, since nothing else would bound the work.

**Test.** `engine`'s `TestAQueryThatHasOutgrownAResumeCostsTheOthersNoStep` and `TestAQueryThatHasOutgrownAStartOutlivesARefreshAndAResume`, and its kin for an index, another's failure and a page.
