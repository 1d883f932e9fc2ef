# The setup could not be undone beside a restored copy

**How it showed.** A tester (a model) of the operator's tools found it. With a dump restored as another database of the same server, `setup --undo` failed at `DROP ROLE`, and the slot went on keeping log.

**Cause.** The copy has the dump's grants to the original's role.

**Fix.** If the role has privileges elsewhere, undoing takes away its login, password and `pg_read_all_data`, warns, and does the rest. A later setup gives it a login again.

**What failed.** Having the copy's setup revoke those grants. The same tester showed that this locked the nodes out when the copy then took over the original's name. `TestDumpsRestore` now checks that.

**Cost.** The role stays until the copy is gone and someone drops it.

**Test.** `TestTheSetupIsUndoneBesideARestoredCopy`.
