# The TypeScript client

Topic: Clients and sign-in

All times are from `go test ./clients -run Timing` in Chromium, on a busy 32-core machine: a result of
10,000 rows, and 1,000 commits a second.

## When React hears of a step

A transaction must be one render across all hooks. The obvious binding, `useSyncExternalStore` on each
subscription, gives that. But each step arrives in a task of its own, and React renders a store's change
before the next task. So a page that renders more slowly than steps arrive never catches up.

| option | 50 rows on the page: rendered p50, p99 | 10,000 rows: applied p50; rendered p99 |
|---|---|---|
| Publish each step (one run of 2 s) | 0.8 ms, 6 ms | 19 s; 33 s |
| At most once in 16 ms (two runs of 8 s) | 9–10 ms, 20–22 ms | 0.65–0.97 s; 1.4–1.7 s |
| That, and rest after a slow render for as long again (two runs of 8 s). Chosen. | 9 ms, 17–18 ms | 0.07–0.08 s; 0.73–0.74 s |

The first option is quickest on a light page, by less than a frame. It is one line away: in `views.ts`,
have `onTouch` call `publish`.

A wrong guess: that the second option would adapt by itself, because all messages that arrive during a
render would be handled before the next timer. They are not, and the backlog stood at about a second.

Once publication is late, hooks cannot read a subscription directly. A component that renders for another
reason would be ahead of its neighbours, and show half a transaction. So `Views` keeps what is shown, and
changes all of it at once. `waitFor` forces a publication, or an optimistic row would blink out for a frame.

## Text

React Native's engine has long had no `TextDecoder`. One hand-written path for all platforms avoids a
fallback, and is also quicker, because cells are short and each call into the browser is costly.

| three alternating runs | client's time for the first result | for a resume's hash |
|---|---|---|
| `TextDecoder` and `TextEncoder` for each cell | 73, 63, 142 ms | 126, 102, 205 ms |
| by hand | 31, 34, 55 ms | 10, 13, 39 ms |

A resume hashes the exact text, which a `Date` or a parsed JSON value cannot give back. So the cells are
kept beside the rows. Edits are splices: one step that removes all 10,000 rows from the front takes 65 to
110 ms in Node.js. A tree would mend that, and cost a flattening at every render.

## Slow links

The Go client sees bytes arrive. A browser sees only whole messages, of up to 32 KiB, which take 5 s at
50 kbit/s. With the Go client's fixed 2.8 s of patience, it would leave a healthy node in the middle of the
same result for ever. Each silent socket therefore doubles the patience, until one has lasted a minute.

Summing the larger of the two clocks' advances into one clock looked simpler than keeping both readings.
It gains time at each reading when a browser coarsens its clocks, so it was not built.

## Drizzle and Kysely

| option | why not, or why |
|---|---|
| A driver for each library, so that it shapes the rows itself | Both do that asynchronously, and a step must be applied at once. |
| Import Drizzle's row mapper | It is internal too, and users would need another entry point. |
| Read the selection from the query object | Chosen. A test compares the rows and their types with those from the `pg` driver. |

Kysely's schemas are written for `pg`, in which a `bigint` is a string. Giving a JavaScript `bigint` there
would make the inferred types lie.

## One set of protocol tests

Recorded bytes would test only the codec. The subtle parts are in time: retries, silence, freshness. So
`clients/conformance` runs a real gateway, with its real cursors and hash check, and drives each library
through the same commands. It found no difference between them, since one was written from the other.
It exists for the changes to come.

## What the binary embeds

`go install` must work with no Node.js.

| option | cost |
|---|---|
| Bundle at start with esbuild's Go API | A bundler in every node's binary, for a demo. |
| Commit a React bundle | React itself in the repository, again at each change of the demo. |
| Commit only the built client, and write the demo in type-checked JavaScript | Chosen. It is 29 kB, and a test proves it current. The hook is tested in a browser by the guide instead. |

## Rules that the reference gave in full

*From [the manual](../docs/reference/typescript.md), as it stood at commit fe19db2b.*

The client gives up if nodes refuse three new tokens in a row, or its only one. An expired token from the function never counts: results stay `stale`, and the client keeps asking.
Any other that the function gives again counts again only after 3 seconds, or after a minute if a node had accepted it. One that was set meanwhile is always tried. Every result then has the
error `28000`, until `setToken(jwt)` or `reconnect()` starts them again.

- Equal queries share one subscription, which ends a second after its last component, or sooner if a new query passes a limit beside it. A function for Drizzle's `mapWith` or `fromDriver` that is written inside a component converts all rows again at each render. The rows stay the same while its values do: plain data, `Date`, `Map`, `Set`, `URL`, `RegExp`, typed arrays, and those of Temporal, decimal.js, big.js, bignumber.js and Day.js. Functions cannot be compared, nor can instances of any other class or of a subclass, which may have private state. With those each render has new rows, and an effect on them that sets state loops, which the hook ends with an error if renders are quick. Then move it out of the component, or into `useCallback`. If it throws, that hook has the error until a render or a step mends it.

The list starts again when the first page's text or parameters differ, and a migration that changes its order can shorten it. It takes `keepPrevious` too. Each page is a
subscription, and a connection has at most 1,000. Pages are split as they grow and joined as they shrink. If one gains more
than `size` rows at once, the list may end at that page until it has been split. It keeps at most 17 pages, and 4 more for each
`loadMore`. If rows that come by themselves need more, it drops its last ones and has `hasMore`.

The client needs the option `kysely` to find a query's plugins, also those of `withPlugin`. `CamelCasePlugin` renames keys as it does
in Kysely, inside JSON too, and each hook runs its own. A plugin that only changes the SQL works. A query throws a `TypeError` if any other plugin reads
its result or does not hand it on at once, as `ParseJSONResultsPlugin` does. If the plugin changes it afterwards, the result has that error. To find that out, the client calls `transformResult` with no rows.
It uses methods that Kysely does not document, and is tested with version 0.28.

## Rare cases, as of 0.4.0

- With Drizzle, an outer-joined object is `null` only if all of its columns are, where Drizzle looks at the first. A NULL in a column's array stays `null`, where Drizzle may make `0` of it or throw. Rows under `with` are left to Drizzle.
- As under `pg`, a `bigint` is a string with Kysely, a `numeric[]` has floats, and a `date` is a `Date` at local midnight. In both libraries, a `Date` that you pass is in local time unless a column of Drizzle's encodes it, and a `bytea` is a `Buffer` if the runtime has those. Unlike there, a `timestamp` is read as UTC, and such a `Date` goes back in UTC, so that it finds its own row. An `interval` is a string, the infinities are the first and last `Date`, and an array of any type is an array. A `Buffer` that is no text counts only as `bytea`.
- No `Date` holds a year past 275760, so that is an invalid one.
- A `Date` that Drizzle or Kysely compares with a `date` or `timestamp` is read in the server's zone, so preloaded rows can differ from the live ones.
