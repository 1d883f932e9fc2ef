# The TypeScript client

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

## The client's rarer rules

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

| Option | Meaning |
|---|---|
| `url` | A node or a load balancer, or a list of them. The client starts with the first, and fails over to the others at random. |
| `token` | A JWT, or a function that gives one. The function is called again before its token expires, when a node refuses it, and after it throws or takes over 15 s. |

The client gives up if nodes refuse three new tokens in a row, or its only one. A token that the function gives again counts again only
after 3 seconds, or after a minute if a node had accepted it, so a cache may outlive its token. One that was set meanwhile is always tried. Every result then has the
error `28000`, until `setToken(jwt)` or `reconnect()` starts them again.

- All hooks of a client change in one render, so no page shows half a transaction. Transactions that arrive within 16 ms share a render. After a slow render, the next waits as long again, up to 250 ms.
- Build the query in each render. It starts again, as `loading`, only when its text or parameters differ. With `null` or `false` for a query, the hook stays `loading`.
- With `{ keepPrevious: true }`, a changed query keeps the rows of the one before while it is `loading`, as for a search box or a next page. They are no longer kept current, and go when the token or the history changes.
- A component that mounts with a query that failed over a second ago asks for it again, so another `key` makes a retry. The other components keep the error until the answer comes, also through an outage.

The list starts again when the first page's text or parameters differ, and takes `keepPrevious` too. Each page is a
subscription, and a connection has at most 1,000. Pages are split as they grow and joined as they shrink. If one gains more
than `size` rows at once, the list may end at that page until it has been split. It keeps at most 17 pages, and 4 more for each
`loadMore`. If rows that come by themselves need more, it drops its last ones and has `hasMore`.

| PostgreSQL | JavaScript |
|---|---|
| `smallint`, `integer`, `real`, `double precision` | `number` |
| `bigint`, and so `count(*)` | `bigint` |
| `numeric` | `string`, with every digit |
| `boolean`, `bytea` | `boolean`, `Uint8Array` |
| `timestamptz`, `timestamp` | `Date`. It keeps the microseconds as a parameter, in `toISOString` and in JSON, so you can page by it. A copy such as `new Date(date)` loses them. A `timestamp` is read as UTC, and the infinities are the first and last `Date`. No `Date` holds a year past 275760, so that is an invalid one. |
| `json`, `jsonb` | What `JSON.parse` gives, so numbers inside them are floats |
| arrays | arrays of these |
| all others, such as `date` and `uuid` | `string` |

The wait lasts until a heartbeat that began after the call, which it brings forward, since after a failover the position may be of another history than the client's. It includes a result that [a migration holds up](../docs/reference/protocol.md#results-that-are-not-known). For a query that starts after the write, pass `{ after: position }` to `subscribe` or `useLiveQuery`.

- Patches apply in the order of their writes, and are never saved. Each change runs all open ones, so write many rows in one `mutate`. While one throws, its result has that error. A reset for other claims drops them all.

The hook gives the preloaded rows as `stale`, on the server and while it subscribes. Once all mounted hooks of a preload have answers, they go live in
one render, and its rows are not used again. A hook that has its answer already, or whose client's token has another `sub`, never gives them.
`mutate` does not patch them. They are one user's, so keep the page out of shared caches.

- From a saved cursor it misses no transaction within the nodes' `--history`. Past that, or with no cursor, `reset` has [a reason](../docs/reference/protocol.md#items) and `added` the whole result. `rows` always has that.
- While nothing changes, an empty item brings a new cursor every 10 seconds.
- A cursor holds the whole result, so keep it as safe as the rows. It is made when you read it: for a large result, do that only every few seconds. The limits on a result's size apply.
- The option `key` names the columns that identify a row: by default `["id"]`, if the query has that. With no key, a row that changes is removed and added.
- Each loop has its own connection, which `disconnect` does not affect. It ends with `break`, the option `signal`, `close` or the query's error. A loop that falls further behind than the history gets a reset.

A browser runs a hidden page's timers once a second, so there the client keeps time with `Atomics.waitAsync`. That was punctual in Chromium, the only
browser tested. In one that lacks it, a hidden page marks results a second early, so that idle ones go between `live` and `stale`, and a hook's update can be a second late.

## Timings in a browser

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

The next figures are from commit 5b3f869 or earlier, and a first result now also waits for a heartbeat. They are from headless Chromium 156, one node and the stand-in, over loopback, on a 32-core AMD EPYC
virtual machine that was busy with other work. The result has 10,000 rows of six columns. For 10 s, 1,000
commits a second each change a random row, and every other one also moves it. Each cell is the range of three
runs, or of six in the first three rows. `-slowdown 4` throttles the browser's CPU, as a stand-in for a phone.

```sh
go test ./clients -v -run Timing -duration 10s
```

| | Full speed | CPU 4 times slower |
|---|---|---|
| From `subscribe` to the first result, on a fresh page | 52–129 ms | 192–420 ms |
| The client's own share of that | 31–94 ms | 129–294 ms |
| A resume, with its hash of the result | 18–85 ms | 75–133 ms |
| The client's time for a step | 59–74 µs | 179–196 µs |
| With 50 rows on the page: from commit to applied, p99 | 7–11 ms | 64–99 ms |
| The same, until React has rendered it, p99 | 20–24 ms | 160–253 ms |
| With all 10,000 rows on the page: until rendered, p99 | 0.9–1.1 s | 3.5–5.4 s |

The last row is mostly React and the browser moving 10,000 elements. Render only the rows that are in view.
