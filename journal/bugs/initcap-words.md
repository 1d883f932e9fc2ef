# `initcap` found other words than PostgreSQL

**How it showed.** Under ICU 72, `initcap('a:b c@d')` gave `A:b C@D`, where PostgreSQL gives `A:B C@d`. A narrow no-break space, a modifier letter or a letter of another version of Unicode ended a word on only one side.
With each character between two letters, 13,533 answers differed under ICU 78, 4,994 under the builtin provider of PostgreSQL 18, and 3,646 under glibc 2.36.

**Found by** a fixer (a model) of [sql-9](sql-9.md).

**Cause.** Letters were those of Go's Unicode 15, and only a part of Unicode's rules for words was there. Releases of ICU also change those rules: a colon ends a word from 72 to 77, and `@` is a letter in 72.

**Fix.** Each character is first replaced by one that has its part in the library's version of Unicode, from a table of ages. The release of ICU brings its own rules, and under `PG_UNICODE_FAST` a word is a run of letters and digits.

A final sigma was also missed beside a letter that Go lacks, and at some places of a long text, which package `cases` converts in pieces. `TestAFinalSigmaIsFoundAtAnyPlace` covers the latter.

**Cost.** Two binary searches for each character beyond ASCII. Not measured.

**Test.** `TestEachReleaseOfICUHasItsWords`, and `TestInitcapFindsPostgresWordsAtEveryCharacter`, which also passed with ICU 60, 67, 70, 72 and 75.
