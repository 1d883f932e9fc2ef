# Rows came where PostgreSQL fails

**How it showed.** Records of different field types compared, `json` with `\u0000` elsewhere in it, `[a-b-c]`, `GROUPS` without `ORDER BY` and a few more were answered. So was `1/0` in a branch that no row takes.

**Cause.** The checks were missing, and constants were computed only when a row reached them.

**Fix.** The checks are added. The binder lists the constants that PostgreSQL folds, without those in arms that another constant rules out or in unread columns, and raises the first error. For that `builtin.txt` says which functions are not immutable. A strict call with a NULL constant now drops its other operands too.

**Cost.** Planning may spend up to 100 ms on constants. Past that, one fails only where a row reaches it. An operator on `json` scans the text for backslashes.

**Test.** `constants.sql`, `edges.sql` and `guards.sql` in `TestAnswers`, and the cases `postgres-rejected-under-every-plan` and `postgres-constant-fails-early`.
