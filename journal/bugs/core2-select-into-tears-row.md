# `SELECT INTO` in a loop took its values from different rows

**Found by** a tester (a model), on a real node. No release had it.

**How it showed.** In a loop of a definer's function, `SELECT title, private INTO …` mixed rows that tied. A private title showed, since its flag came from an open row.

**Cause.** A loop has a copy of the query for each variable, and the copies have the same `Var`s. [The rule that hashes rows anew](own-place-ranks.md) kept what a `Var` depends on for good. So the second copy seemed to depend on the first, and got another order.

**Fix.** What a `Var` depends on is forgotten where a relation defines it again, and restored where a shared relation is met again. Keeping the copies shared would have mended only those that one substitution makes.

**Test.** `TestTheVariablesOfOneSelectIntoComeFromOneRow`.
