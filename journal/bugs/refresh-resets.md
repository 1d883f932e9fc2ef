# `auth.jwt() @> '{…}'` made every refresh a reset

**How it showed.** Under a policy with `@>`, `?|` or `?&` on the whole claims, a token that differed only in `exp` gave the reset `claims`, and a resume with one lost its steps. Found by a tester (a model) of the clients.

**Cause.** Only operators that pick out one claim were known not to read the token's times.

**Fix.** These, and `<@`, read only the keys that their constant operand names.

**Cost.** None. With an operand that is not constant they may read any claim, as `->>` may.

**Test.** `planner`'s `TestReadsTokenTimes`.
