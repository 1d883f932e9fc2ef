# A superuser's edits of built-in objects were not followed

**Found by** a review of 5b3f869, by models.

**How it showed.** After an imported collation was renamed or dropped, PostgreSQL gave 42704, and subscriptions kept their rows. A renamed, moved or redefined function, operator or type kept its old meaning too, as did an updated row of `pg_cast`.

**Cause.** What the server came with was neither described nor stamped. The planner takes it from its own tables, by name.

**Fix.** The catalog lists the collations whose names still say what they are, and describes any other. Each tick counts them and their graves.

Functions, aggregates, operators, types and casts that have been written since `initdb` are compared with `fence/builtins.txt`, which has a digest of each for each release. Grants, cost, volatility and `LEAKPROOF` are not in the digest, so tuning refuses nothing. A query that uses the old or new name of one that differs or is missing gets `0A000`. A cast with only another context runs in that context, and any other edited cast counts as the application's own.

The right to use `pg_catalog` is described and stamped like any schema's, once `PUBLIC` lacks it.

**Cost.** The catalog has about 800 more names. Each tick reads as many index entries, and about 600 rows of types, casts and aggregates. An edit resets everyone.

**Minor releases.** The list for 15 was made on 15.20, which added the function 4551. On 15.18 it counted as deleted, and three tests failed. The guess that it was a vendor's patch was wrong.
A list for each minor release would not help, since a database has what the release that ran `initdb` had. So the list marks such additions as optional: one may be missing, and counts if it differs.
Its deletion goes unseen, which is harmless while the planner refuses it anyway. An object that is not listed at all counts by its present name once it has been written since `initdb`.
Among 15.1, 15.2, 15.9, 15.14, 15.18, 15.20, 16.0, 16.7, 16.14, 17.0, 17.5, 17.10, 18.0 and 18.6, that function is the only difference in what the digests cover.

**Limit.** Fanlight's own statements need the built-in objects that they use. If one of those is edited, such as `count`, the reader can stop, and results go stale.

**Test.** `TestTheServersOwnCollationsAreFollowed`, `TestEditsOfBuiltInsAreFound`, `TestTuningBuiltInsEditsNone`, and `source/testdata/answers/edited.sql` against PostgreSQL's answers.
