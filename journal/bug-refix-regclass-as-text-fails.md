# `regclass::text` compared by the oid on the stand-in

**Found by** a tester (a model) of the fixes. It is in no release.

**Cause.** [An earlier fix](bug-app-standin-pgbench-init.md), whose file tells how.

**Fix.** A further cast makes it plain text.

**Test.** `regclass.sql` in `pgwire`'s `TestScripts`.
