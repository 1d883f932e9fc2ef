# Some inputs were read by the rules of another release

**How it showed.** On PostgreSQL 15, `'+infinity'`, `'{{},{}}'`, `1_000` and a subquery without an alias were answered, and `'1 day ago ago'`, `'y2001m02d04'` and the `age` of an infinity failed, each unlike the database.

**Cause.** Those parsers did not ask for the release.

**Fix.** The number and the subquery get PostgreSQL 15's syntax error. The others are refused on the releases that read them in their own way.

**Test.** `TestOlderReleasesRefuseWhatTheyReadDifferently` and `TestSyntaxOfRelease15`.
