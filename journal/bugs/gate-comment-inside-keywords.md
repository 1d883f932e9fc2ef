# A comment inside `NOT IN` was a syntax error

**How it showed.** `id NOT /* yet */ IN (1)` got `42601`, as did a comment in `NULLS FIRST` or amid a continued string. Found by a tester of the gateway (a model).

**Cause.** The parser's library makes tokens of comments, and does not skip them where it looks ahead.

**Fix.** The scanner finds the comments, and spaces take their place before parsing. One stays between two strings if PostgreSQL would not join them. It also stays before the rest of an escape string if a backslash follows, which is still refused. Bodies of PL/pgSQL are parsed as before.

**Cost.** One more scan of a text that has `--` or `/*`.

**Test.** `TestACommentMayStandWhereverASpaceMay`.
