# Text was ordered and folded by Fanlight's tables

**Found by** a review of 5b3f869, by models.

**How it showed.** Under ICU 72, `O’Brien` sorted before `O'Connor`. `~*` took the Kelvin sign for `k`, so a policy admitted a token that PostgreSQL rejects. `upper` and `citext` missed letters of Unicode 16 and 17, and `initcap` ended words at vowel signs.

**Cause.** There was one table, of ICU 78, and Go's own folding and Unicode 15.

**Fix.** The catalog has the versions of the database's ICU and glibc. A pattern's letter becomes its upper and lower form. `lower`, `upper` and `citext` have just the pairs of cases that the library's Unicode has.

ICU's version picks a table that was dumped from that release. Refusing the characters on which releases differ was not taken, since the apostrophe and Han are among them. The dumps showed this:

| releases | difference |
|---|---|
| 67, 68 and 69 | None, so they share a table. |
| 72 and 73 | One version, and another order of quotes. The setup compares two names to tell them apart. |
| 60 and 64 | Five characters moved. No library of 62 or 63 was at hand, so there those are refused, and all that 60 lacks. |
| 75 and 76 | 4,737 moved. |
| 76 and 78 | 21 moved, all Han or Tangut. Under a later release, the characters that 78 lacks are refused. |

For glibc, the compiled orders of 2.28 and 2.31 were compared, and the sources of 2.31, 2.36, 2.41 and 2.43. The common table is the same in all, and ten locales changed. Where the database and the node may be on different sides of such a change, the locale is refused, or in Swedish only text with a `w`.
Debian's 2.31 has Unicode 13 and others have 12, so the setup asks for one letter's lower case.

**Cost.** 6.3 MB more in the binary. Where a libc or builtin locale's Unicode is not 14 or 15, as with glibc before 2.31 or from 2.41, a plan converts `citext`, as it does under ICU, and so needs an index on that expression.

**Limit.** A release that is not yet out is taken to keep the order of the characters that the last one has.

**Test.** `TestICUOrderFollowsTheRelease`, `TestOnlyCharactersWhosePlaceIsNotKnownAreRefused`, `TestCaseFollowsTheLibrarysUnicode`, `TestCasesMatchPostgres`, `TestWordsOfInitcap`, `edges.sql` in `TestAnswers`, and the case `postgres-case-folding`.
`icu-releases.sql` in `TestAnswersOnPostgres` also passed on PostgreSQL 15 with the libraries of ICU 60, 67, 70 and 73 loaded in place of its own.
