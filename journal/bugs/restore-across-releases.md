# A dump from an earlier release does not restore with `--clean`

**Partly open.** A tester (a model) of the operator's tools found it.

**How it showed.** A dump from under 5b3f869 was restored over the upgraded database. In one transaction that failed. Otherwise it left half of each release's schema, and the nodes exited one after the other.

**Cause.** `--clean` drops the objects that the dump has, with no `CASCADE`, and then the schema. Any newer object there fails that. A node stopped whenever the database refused a copy.

**Fixed.** A node that has had tables logs such a refusal and tries again, so a setup mends the cluster. The functions that hold options are made by the first setup, since a later one failed a restore in the same way within one release.

**Why the rest stays.** The dump's statements were written before this release, and its `DROP SCHEMA` runs even with `--exclude-schema`. Newer objects would have to be in another schema and depend on nothing in this one. Even then the restore would put the earlier release's functions back, and need a setup with the nodes stopped. `docs/guide/postgres.md` has those steps.

**Tests.** `TestANodeOutlastsASchemaThatNeedsTheSetup`, `TestADumpFromBeforeAnOptionWasSetIsRestored`, and `TestADumpFromAnEarlierReleaseIsRestored`, which shows the open part and takes the steps.
