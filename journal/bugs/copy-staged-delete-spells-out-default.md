# A large delete after a column with a long default killed a node

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** A table of 300,000 narrow rows got a default of 4 kB, and one commit deleted 200,000 of them. A node of 800 MiB died, and died again at its restart.

**Cause.** While a transaction is open, a node guesses each op's old row, which it copies with the default. Only updates counted towards the bound on guesses.

**Fix.** Every op counts for the defaults. This is still an estimate, made before the guesses: they are made on all cores at once, so a count of what they hold would come too late.

**Cost.** Such a transaction is prepared only in part.

**Test.** `TestAnOpenDeleteSpellsOutFewDefaults`.
