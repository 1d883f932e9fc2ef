# A test's first node evicted one that was still being set up

**Found by** a model, which ran the tests on busy cores with PostgreSQL 15.

**How it showed.** `TestNoNumberOfReadersGetsANinthConnection` failed with `57P01` before it had checked anything.

**Cause.** The test was wrong. It set each node going before it set up the next, and required that login to succeed. The running nodes evict all others.

**Fix.** All five nodes are set up before any runs. The product is unchanged.

**Test.** That test.
