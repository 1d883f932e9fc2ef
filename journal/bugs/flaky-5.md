# flaky-5: a test of shared steps had to move 40 MiB in 10 s

**How it showed.** `TestAStepIsHeldOnceHoweverManySubscriptionsShareIt` got "unexpected EOF" on a busy machine, and `TestClientsThatGaveUpCostNoHandshake` once did.

**Cause.** Both met the limit on a stalled socket, which they do not mean to test. That the limit cut a client that still read is edge-5.

**Fix.** They run on a gateway whose limit is out of play. The limit has tests of its own. A second model found them as strict as before.

**Cost.** Nothing.

**Test.** The tests themselves.
