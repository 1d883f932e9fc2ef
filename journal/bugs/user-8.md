# An upgraded stand-in ignored its functions' domains

**Found by** a review of 5b3f869, by models.

**How it showed.** A policy's function took a domain over `numeric(8,2)`. In a directory from 4179e33 the domain was ignored, and a forbidden row was sent.

**Cause.** That release did not store a signature's domains, and the catalog's format stayed 1.

**First fix.** The format is 2. `Catalog.Upgrade` brings up what the stand-in stored, and any other catalog of format 1 is refused. A function that may have lost a domain is refused when it is called, until `CREATE OR REPLACE FUNCTION` makes it again.

**What failed.** Both releases store a function without parameters in the same bytes. Doubting them all refused `tenant() RETURNS text` from 5b3f869 beside any checked domain over `text`, and with it every policy and default that calls it. So such a function is doubted only if another function shows that 4179e33 wrote to the directory.

A second try found nothing else in a directory that shows its release, and doubted them all again. It was undone for the same reason.

**Why no guess is right.** Each release was run on a new directory with `CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%')`, a function `tenant()` that selects `'acme'`, and `CHECKPOINT`. It returned `email` in 4179e33, and `text` in 5b3f869.
Their logs, checkpoints and slots have the same lengths. They differ only in the fields where two runs of 5b3f869 do: times, the system's identifier and checksums. The log holds catalogs, and no statement.

`SELECT tenant()` must fail in the first directory, and give `acme` in the second. No program that reads only the directory can do both. The order of objects and the body are the same in both. Refusing only a value that some domain would reject or change refuses `acme` in the second too, and with it the policies that work there today.

**What that left.** If none shows that, a function of 4179e33 without parameters that returns a domain goes on ignoring it until it is made again. The domain's name was never stored, so no upgrade can find it.

Two more marks were never stored, by either release, so no upgrade can find them:

- A `ucs_basic` column is stored as `pg_c_utf8`, and `upper('é')` gives `É` where PostgreSQL gives `é`. Reading them all as `ucs_basic` would break the other kind.
- A `NOT VALID` constraint that no row fails is stored as a valid one. A change of type that breaks it fails, where PostgreSQL allows it. Sparing them all would let such a change break valid constraints.

A tester (a model) of the operator's tools found a fourth. Both releases stored a `RETURN` or `BEGIN ATOMIC` body as the text of a quoted one. A column that was added later took the place of a parameter, and a policy showed another team's row. A quoted body with that text has the same bytes, and there PostgreSQL does the same. Taking each body in the deparser's form for a standard one was considered and not built: it would give wrong answers for quoted bodies such as `SELECT count(*) FROM t`.

The same tester showed that what a migration did to a definition under an earlier release stays. A view with `*` over `JOIN … USING` had come to show a later column in the place of another, and a policy's open name had come to mean a later column. The policy's first meaning was never stored. A check of such views was not tried. Also lost then: `NOINHERIT` given after `IN ROLE`, `pg_unicode_fast`, and the collations and domains of `CREATE TABLE AS`.

## The fix: refuse what cannot be known

Each attempt above looked for the right guess. A refusal with a remedy needs none. At its first start on a catalog without an edition, the stand-in marks each definition that an earlier release
could have stored for another, and commits that as a schema change. Nodes get the marks as they get any other, so the catalog's format stays. Making a definition again removes its mark.
0.2.0 is reviewed too: it gave older directories format 2, and the built-in schema of all three releases is the same, so nothing shows a directory's origin.

| option | outcome |
|---|---|
| Open old directories only for export | Rejected: stored data must open whole. |
| Refuse every old view, policy and function | Safe and short, but it stops every application, the demo too, and with checks and defaults all writes. |
| Refuse by form, such as any `AND` before `IS NULL` | It would refuse `owner = me() AND ended IS NULL`, which can mean only one thing. |
| Try each further pair of parentheses | Chosen. Text is refused if another grouping has sound types, and the deparser would not have kept it. Nothing in Tallyhouse is refused. |

**What failed.** The first version asked whether the other grouping deparses to the same text as the stored one. A test that stores random conditions as the old releases did found that it missed about 290 of
1,321 changed ones, such as `(a = a) IN (b)`: the deparser adds parentheses when it writes the stored text a second time. It now asks only whether the other grouping survives the deparser. That missed none of them.

Captured names cannot be seen afterwards, as 0.2.0 qualified open names by their new meaning. So the forms around which names were left open are refused, whatever they hold now.
`pg_unicode_fast` was stored by its name, and is mended.

**Cost.** Some right definitions are refused once, such as any view with `USING`. The search is quadratic in a definition's length, so one with over 2,000 groupings is refused without it.
The test of parentheses rests on the deparser of those releases, and `TestEachConditionThatTheDeparserChangesIsRefused` fails if a later one changes too few conditions.

**Not refused.** A table from `CREATE TABLE AS` cannot be told from any other, and to refuse every text column would close the directory. It has been a table of plain columns since it was made, and answers as one.
A capture that left no trace is not found either: a table renamed to an alias and then renamed again, or an overload that was called and has been dropped.

**Why no fix is possible for those (known-40).** Such a directory holds the definition in its captured meaning, and no statements. A user who wrote that meaning on purpose has the same catalog.
So a program that reads the directory treats both alike, and any sound definition can be reached that way. To refuse the first is to refuse every old view and policy, which the table above rejects.
**That part is a known issue,** since a new reader found no gap in this argument, and `TestAnEarlierCopyOfATableKeepsItsCollation` is expected to fail. Nodes and the stand-in agree on what is stored, so every result is still the stand-in's. `TestAnEarlierCopyOfATableHasPlainColumns` shows such a table and its remedy.

**Test.** `TestAnEarlierDefinitionOfUnknownMeaningIsRefusedUntilItIsMadeAgain` has 17 definitions, in directories that 4179e33, 5b3f869 and ea833c5 wrote, and in one that ea833c5 took over from 5b3f869.
`TestReleasedDirectoriesOpenWhole` and `ddl`'s `TestOnlyTextThatCouldMeanSomethingElseIsRefused` have more.
