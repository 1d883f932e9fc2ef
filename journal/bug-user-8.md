# An upgraded stand-in ignored its functions' domains

**Found by** a review of 5b3f869, by models.

**How it showed.** A policy's function took a domain over `numeric(8,2)`. In a directory from 4179e33 the domain was ignored, and a forbidden row was sent.

**Cause.** That release did not store a signature's domains, and the catalog's format stayed 1.

**Fix.** The format is 2. `Catalog.Upgrade` brings up what the stand-in stored, and any other catalog of format 1 is refused. A function that may have lost a domain is refused when it is called, until `CREATE OR REPLACE FUNCTION` makes it again.

**What failed.** Both releases store a function without parameters in the same bytes. Doubting them all refused `tenant() RETURNS text` from 5b3f869 beside any checked domain over `text`, and with it every policy and default that calls it. So such a function is doubted only if another function shows that 4179e33 wrote to the directory.

A second try found nothing else in a directory that shows its release, and doubted them all again. It was undone for the same reason.

**Why no fix is possible.** Each release was run on a new directory with `CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%')`, a function `tenant()` that selects `'acme'`, and `CHECKPOINT`. It returned `email` in 4179e33, and `text` in 5b3f869.
Their logs, checkpoints and slots have the same lengths. They differ only in the fields where two runs of 5b3f869 do: times, the system's identifier and checksums. The log holds catalogs, and no statement.

`SELECT tenant()` must fail in the first directory, and give `acme` in the second. No program that reads only the directory can do both. The order of objects and the body are the same in both. Refusing only a value that some domain would reject or change refuses `acme` in the second too, and with it the policies that work there today.

**Cost.** If none shows that, a function of 4179e33 without parameters that returns a domain goes on ignoring it until it is made again. The domain's name was never stored, so no upgrade can find it.

**Test.** `TestReleasedDirectoriesOpenWhole`, on directories that both releases wrote from `internal/lab/primary/testdata/released.sql`, and `catalog`'s `TestAnUpgradeDoubtsOnlyWhatTheFirstReleaseMayHaveWritten`.

**Open.** That function. `catalog`'s `TestAnUpgradeKeepsTheDomainOfAFunctionWithoutParameters` is expected to fail.

Two more marks were never stored, by either release, so no upgrade can find them:

- A `ucs_basic` column is stored as `pg_c_utf8`, and `upper('é')` gives `É` where PostgreSQL gives `é`. Reading them all as `ucs_basic` would break the other kind.
- A `NOT VALID` constraint that no row fails is stored as a valid one. A change of type that breaks it fails, where PostgreSQL allows it. Sparing them all would let such a change break valid constraints.

`primary`'s `TestAnUpgradeKeepsUcsBasicAndNotValid` is expected to fail for each.

A tester (a model) of the operator's tools found a fourth. Both releases stored a `RETURN` or `BEGIN ATOMIC` body as the text of a quoted one. A column that was added later took the place of a parameter, and a policy showed another team's row. A quoted body with that text has the same bytes, and there PostgreSQL does the same. Taking each body in the deparser's form for a standard one was considered and not built: it would give wrong answers for quoted bodies such as `SELECT count(*) FROM t`. The changelog's upgrade has such functions made again. `primary`'s `TestAnUpgradeKeepsAStandardBodyBound` is expected to fail.

The same tester showed that what a migration did to a definition under an earlier release stays. A view with `*` over `JOIN … USING` had come to show a later column in the place of another, and a policy's open name had come to mean a later column. The policy's first meaning was never stored. A check of such views was not tried. Also lost then: `NOINHERIT` given after `IN ROLE`, `pg_unicode_fast`, and the collations and domains of `CREATE TABLE AS`. These have no test of their own.
