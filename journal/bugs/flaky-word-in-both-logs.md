# A test's network lost the wrong log

**Found by** a probe (a model) that starts the witness before each test's first statement. No full run had shown it.

**Cause.** The test was wrong. `TestASenderThatSeemsBusyAndSendsNothingIsGivenUp` has the network lose the first connection that carries a word, and wrote that word to a row. The physical log has it too. Where a witness was there and got it first, the logical stream went on unharmed.

**Fix.** The test writes a number, whose digits only the logical stream has. Its assertions are unchanged.
