# `regclass::text` compared by the oid on the stand-in

**Found by** a tester (a model) of the fixes. It is in no release.

**Cause.** [An earlier fix](app-standin-pgbench-init.md), whose file tells how.

**Fix.** A further cast makes it plain text, and beside plain text it compares by its name. The tester's script still has a few differences from before, such as the quotes that `pg_get_serial_sequence` gives.

**Test.** `regclass.sql` in `pgwire`'s `TestScripts`.
