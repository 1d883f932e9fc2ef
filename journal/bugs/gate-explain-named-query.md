# `explain` gave a syntax error for a query's name

**How it showed.** `fanlight explain --admin … @tick` failed, while a subscription to `@tick` worked. Found by a tester of the gateway (a model).

**Cause.** The node resolved the name for the engine, and then planned the text that was sent.

**Fix.** It plans the resolved SQL. `explain --db` has no list, and says that a name needs `--admin`.

**Cost.** None.

**Test.** `TestTheAllowedQueriesFollowTheirFiles` in `e2e`.
