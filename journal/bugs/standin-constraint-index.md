# The stand-in dropped a unique constraint's index

**How it showed.** `DROP INDEX` on the index of a `UNIQUE` constraint dropped both, where PostgreSQL gives `2BP01`. `DROP CONSTRAINT`, `RENAME CONSTRAINT` and `ON CONFLICT ON CONSTRAINT` took a plain index for a constraint.

**Found by** a tester (a model) of the stand-in.

**Cause.** The catalog held a unique constraint as a unique index, and nothing told the two apart.

**Fix.** An index stores which statement made it.

**Cost.** Format 1 did not store that, and a name does not tell: Prisma's unique indexes end in `_key` too. So `DROP INDEX` gets `0A000` for an older unique index that has a constraint's form, and the message says to use `DROP CONSTRAINT`, which takes it either way.

**Test.** `indexes.sql` in `TestScripts`, and `TestAnUpgradeTellsConstraintsFromIndexesWhereTheirFormDoes`.
