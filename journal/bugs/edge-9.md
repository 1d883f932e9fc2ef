# edge-9: `keepPrevious` showed the former user's rows

**How it showed.** After `setToken` with another user's token, while the table was being copied, the first user's rows stayed on the page until the copy ended.

**Cause.** The hook filled in any `loading` result, also one that the node had just emptied.

**Fix.** Rows are kept only across a change of the query. They go when a token is set or accepted, at a reset for claims, and when the history changes. That is published together with the results.

**Cost.** A refresh of the token while a changed query is loading drops the kept rows early.

**Test.** The four tests of `keepPrevious` at the end of `clients/js/test/react.test.tsx`.
