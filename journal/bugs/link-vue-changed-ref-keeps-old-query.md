# Vue kept the old query when a parameter was changed in place

**Found by** a tester of the clients (a model).

**How it showed.** With `useLiveQuery(ref({ sql, params }))` and `v-model`, the page showed the last region's rows as live.

**Cause and fix.** Every query was taken out of its proxy, so nothing tracked its fields. Now only builders are, whose private fields no proxy can read. There is no cost.

**Test.** "Vue follows a query whose parameter is changed in place".
