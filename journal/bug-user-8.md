# An upgraded stand-in ignored its functions' domains

**How it showed.** A policy's function took a domain over `numeric(8,2)`. In a directory from 4179e33 the domain was ignored, and a forbidden row was sent.

**Cause.** That release did not store a signature's domains, and the catalog's format stayed 1.

**Fix.** The format is 2. `Catalog.Upgrade` brings up what the stand-in stored, and any other catalog of format 1 is refused. A function that may have lost a domain is refused when it is called, until `CREATE OR REPLACE FUNCTION` makes it again.

**What failed.** Both releases store a function without parameters in the same bytes, and nothing else in a directory shows its release. Doubting such a function only beside one that shows 4179e33 left a lone `tenant() RETURNS email` without its domain.

**Cost.** A function of 5b3f869 without parameters is refused too, until it is made again, if a domain constrains the type that it returns. So is each policy and default that calls it. The domain's name was never stored, so no upgrade can tell the two apart.

**Test.** `TestReleasedDirectoriesOpenWhole`, on directories that both releases wrote from `internal/lab/primary/testdata/released.sql`, and `catalog`'s `TestAnUpgradeRefusesOnlyFunctionsThatMayHaveLostADomain`.
