# A hook that mounted got an error that no longer held

**How it showed.** `SELECT 10/n FROM t` rightly ended with `22012` while `n` was 0. Seconds after the row was mended, each new component with that query still got `22012`, with no request to a node, while `client.subscribe` gave the row. So a Retry button did nothing, and one component that stayed mounted kept the query from the whole page. Found by a tester (a model) of the clients.

**Cause.** Equal queries share a view, and a view was shared also after its subscription had ended.

**Fix.** A new watcher of a failed view subscribes again, and is `loading` until the answer comes. The older watchers keep their error meanwhile. If they went to `loading` too, a page that mounts the same query in its error panel would ask for ever.

**What failed.** At first every mount asked again. A second tester (a model) found that a page which mounts a component because of the error then asked 5 to 10 times a second, for ever. So an error holds for a second.

**Cost.** Up to one request a second for a failed query whose components keep mounting. With the fixes of `old-pages`, `null-elements`, `lingering-limit` and `refused-at-restore`, the client grew from 14,975 bytes with gzip to about 15,300, so the limit in `bundle.test.ts` rose from 15,000 to 15,400.

**Test.** "a new useLiveQuery asks again for a query that has failed…" and the same for `useLivePages`, in `clients/js/test/react.test.tsx`.
