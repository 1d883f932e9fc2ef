# An upgraded stand-in ignored its functions' domains

**How it showed.** A policy's function took a domain over `numeric(8,2)`. In a directory from 4179e33 the domain was ignored, and a forbidden row was sent.

**Cause.** That release did not store a signature's domains, and the catalog's format stayed 1.

**Fix.** The format is 2. `Catalog.Upgrade` brings up what the stand-in stored, and any other catalog of format 1 is refused. A function that may have lost a domain is refused when it is called, until `CREATE OR REPLACE FUNCTION` makes it again.

**Cost.** A function without parameters from 5b3f869 cannot be told from an older one, so it is refused too if a domain constrains its result's type.

**Test.** `TestReleasedDirectoriesOpenWhole`, on directories that both releases wrote from `internal/lab/primary/testdata/released.sql`.
