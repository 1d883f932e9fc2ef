# A policy that was edited in its catalog went unseen

**Found by** a tester of the core. After a superuser's `UPDATE pg_policy SET polroles = …`, a subscriber got all 30 later rows, of which a new session of PostgreSQL saw none.

**Cause.** A tick notices a change to a policy by the invalidation of its table, and a direct edit sends none. The same held for a view's rule in `pg_rewrite`.

**Fix.** Each tick also reads a digest of the versions in those two catalogs.

**Weighed.** The witness sees such a write, but there may be none, and a tick may be ahead of it.

**Left.** A row that is inserted directly and deleted again between two ticks leaves no version. Direct edits of catalogs that DDL only writes together with another, such as `pg_attrdef`, wait for the audit.

**Cost.** A tick reads one more row for each policy and view, beside the two that it reads for each table.

**Test.** Three cases of `TestLooksFindAllThatMayHaveChangedAndNoMore`.
