# Text was ordered and folded by Fanlight's tables

**How it showed.** Under ICU 72, `O’Brien` sorted before `O'Connor`. `~*` took the Kelvin sign for `k`, so a policy admitted a token that PostgreSQL rejects. `upper` missed letters of Unicode 16 and 17, and `initcap` ended words at vowel signs.

**Cause.** There was one table, of ICU 78, and Go's own folding and Unicode 15.

**Fix.** The catalog has the version of the database's ICU, which picks among the tables of 72, 75 and 78. A pattern's letter becomes its upper and lower form. The newer pairs of cases apply if the database's library has them.

Refusing the characters on which releases differ was not taken, since the apostrophe and Han are among them. Under any other release of ICU, or a glibc other than the node's, characters that only one side knows may still be out of order.

**Cost.** 1.6 MB more in the binary.

**Test.** `TestICUOrderFollowsTheRelease`, `TestCasesMatchPostgres`, `TestWordsOfInitcap`, `edges.sql` in `TestAnswers`, and the case `postgres-case-folding`.

**Open.** `citext` tells apart the two cases of a letter that is newer than Unicode 15, where `lower` does not: `TestCITextIgnoresTheCaseOfALetterOfUnicode16` is expected to fail. The order under other libraries was not reproduced, and has no test.
