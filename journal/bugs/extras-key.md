# Two hooks got the keys of one `findMany`

**How it showed.** Two components had relational queries of Drizzle that differed only in the key of an extra. The second got rows with the first one's key. Found by a tester (a model) of the clients.

**Cause.** Such queries shared a subscription if their SQL was equal, and that has only the extra's alias.

**Fix.** The keys, at every depth, must be equal too. Drizzle drops an extra's `mapWith`, so that cannot differ.

**Cost.** Each render has Drizzle build the query once more.

**Test.** In `react.test.tsx`, "each hook has its own keys for the extras of a relational query".
