# An implicit cast from `integer[]` fails the setup

**Found by** a tester who ran fresh seeds of the differential test.

**Cause.** The operators of arrays are polymorphic, so they match no type exactly, and the cast made a second `=` fit.

**Fix.** The two comparisons of such arrays call functions. It costs nothing.

**Open.** A superuser's implicit cast from `text[]` still fails the setup, and one from `bigint[]` or `oid[]` probably does. `TestTheSetupWorksBesideAnImplicitCastFromTextArrays` is expected to fail.

**Test.** `TestSetupIgnoresTheDatabasesDefaults`.
