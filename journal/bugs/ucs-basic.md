# `ucs_basic` was taken for `"C"`

**How it showed.** The stand-in compared a `ucs_basic` column with a `"C"` one, where PostgreSQL gives `42P22`. Found by a tester (a model) of the SQL engine.

**Cause.** Built-in collations are told apart by provider and locale, and both were libc's `C`. PostgreSQL 15 and 16 list them so too.

**Fix.** `ucs_basic` has the provider `builtin` everywhere, as it has from PostgreSQL 17.

**What failed.** A tester (a model) found that a stand-in's column from 5b3f869 conflicted with a new one. That release stored `ucs_basic` as `pg_c_utf8`, with no name.
The upgrade now marks such a column, and it conflicts with neither (`TestAReleasesUcsBasicConflictsWithNoNewOne`).

**Cost.** On 15 and 16, the setup changes the description of such columns once.

**Test.** The end of `columns.sql` in `pgwire`'s `TestScripts`, and `TestUcsBasicIsDescribedAlikeOnEveryVersion`.
