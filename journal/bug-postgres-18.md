# A query on a renamed or dropped imported collation was still answered

**How it showed.** PostgreSQL gave 42704, and subscriptions kept their rows.

**Cause.** The collations that the server came with were neither described nor stamped. Their names were taken to say what they are.

**Fix.** The catalog lists those whose names still do, and describes any other. Each tick counts them and their graves, and a change doubts everyone. A superuser's edits of other built-in objects, such as a renamed function or an updated `pg_cast`, are still not followed.

**Cost.** The catalog has about 800 more names, and each tick reads as many index entries.

**Test.** `TestTheServersOwnCollationsAreFollowed`.

**Open.** Edits of built-in functions, types and casts are not followed: `TestARenamedBuiltInFunctionIsFound`. Noticing one is not enough, because the planner takes these from its own tables and not from the described catalog. No fix was tried.
