# Everyday text ended live queries with `\s`, `\w` or `\y`

**Found by** a tester (a model) of the clients.

**How it showed.** Outside the locale `C`, one row with a no-break space, `2º`, `コーヒー` or `नमस्ते` ended such a query with `0A000`, and `\y` failed on any letter beyond ASCII.
The fix turned up more. `regexp_matches` and `regexp_split_to_table` got no collation, so `\w` failed there on `é`. `\s*$` with the flag `g` failed on a text that ends in a space, and `~*` under `C` on a pattern with `é`. Under ICU, `[[:punct:]]` wrongly matched `$` and `+`, and `\s` missed U+001C to U+001F. Under `C`, `[[:cntrl:]]` missed U+0080 to U+009F.

**Cause.** All locales shared one set of classes, and a text was refused if it had a character on which any two disagree. Go's engine has only words of ASCII, and cannot search from the middle of a text.

**Fix.** glibc, ICU and the builtin provider each have their rules, over a table of characters for Unicode 10 to 17. The release of the database's library picks the version.
A small matcher of our own runs Go's compiled pattern where `\y` meets a letter beyond ASCII, and where all matches of an anchored pattern that may match nothing are wanted. It takes linear time.

A character is still refused where its class cannot be known:

| library | refused |
|---|---|
| A release after glibc 2.43 or ICU 78 | What Unicode 17 does not assign. The blocks kept for emoji count as no letters. |
| glibc that tells no release, since the server has no locale but `C.UTF-8`, and the stand-in | The same, and what changed its class after Unicode 10. |
| Another C library, glibc before 2.26, ICU before 60, and libc locales of Ethiopia and Eritrea, most of which add a space | For the class concerned: spaces, digits, marks and unusual or newer letters beyond ASCII. For `print`, `graph` and `punct`, all beyond ASCII. |

**Cost.** A table of 58 kB. Each class is built at its first use. The matcher's speed was not measured: it runs on texts that were refused, and for anchored patterns such as `\s*$` with the flag `g`.

**Limit.** A C library that tells no release is taken for glibc, and a release that is not yet out is taken to keep the classes of today's characters.

**Test.** `TestEveryCharacterHasPostgresClasses` checks each class at each code point, on PostgreSQL 15 and 18, with glibc 2.36, ICU 72 and 78, and both builtin locales.
`TestPatternsAnswerForEverydayText`, `TestRandomPatternsWithAnchorsMatchPostgres` and `TestOnlyCharactersWhoseClassIsNotKnownAreRefused` cover the rest, with `icu-patterns.sql` in `TestAnswersOnPostgres`.
The classes were also compared once with those of ICU 60, 64, 67, 70 and 75, and of `C.UTF-8` in glibc 2.28 and 2.39.
