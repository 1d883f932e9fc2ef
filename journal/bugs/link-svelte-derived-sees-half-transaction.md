# Svelte's `derived` saw half of a transaction

**Found by** a tester of the clients (a model).

**How it showed.** Each commit moved a job between two lists. A store that added their lengths gave 20, 19, 20, 19.

**Cause.** `derived` keeps its own copy of each input, and waits only for those that have called `invalidate`. The stores ignored that argument, and ran one after the other.

**Fix.** At the first change of a publication, all of the client's subscribers that are behind are invalidated, and only then run. That covers patches and pages too, since it asks each source what it reads now.

**Cost.** One look at each of a client's subscribers for each publication that changes any.

**Test.** "a store of Svelte that is derived from two queries never sees half a transaction".
