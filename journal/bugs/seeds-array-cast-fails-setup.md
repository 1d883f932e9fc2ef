# An implicit cast from `integer[]` fails the setup

**Found by** a tester who ran fresh seeds of the differential test.

**Cause.** The operators of arrays are polymorphic, so they match no type exactly, and the cast made a second `=` fit.

**Fix.** The SQL compares and joins arrays by functions. It costs nothing. A first fix did that only for `integer[]`, and a cast from `text[]` still failed.

**Tests.** `TestSetupIgnoresTheDatabasesDefaults`, `TestImplicitCastsFromArraysFailNothing`.
