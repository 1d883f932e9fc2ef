# Optimistic writes, server rendering and workers

Topic: Clients and sign-in

An adopter's trial needed glue for each. `useOptimistic` patched one component. Server rendering opened a WebSocket for each
request and serialised values by hand. A restarted worker missed a job that had closed and reopened.

## `mutate`

A commit's step usually arrives before the write returns, and no client can tell which step is its own. The options were reasoned, and only the last was built.

| option | outcome |
|---|---|
| Patch the latest rows | "Add one" counts twice between the step and the answer. |
| Freeze a patched query until the write settles | Others' commits and revocations wait behind the application's server, and for ever under overlapping writes. |
| A write's id in a table, which the client watches | Exact, but each application needs a table and a statement in each transaction. |
| Patch the latest rows, and also give the rows from before the write | Any patch can be written so that it repeats safely. A total that is counted from `before` misses others' commits until it settles. |

Two rules follow from overlapping writes. A settled patch stays while an earlier one of its text is open, or the earlier one would cover its value.
A failed patch is taken out of the `before` of later ones. Hooks patch after Drizzle's conversions and after pages are joined, so no guessed row becomes a cut.

It assumes that a hook renders before the commit's step arrives. `mutate` therefore publishes at once, without the usual rest.

**The bundle.** No bundler drops a method, so `mutate` costs every application about 0.6 kB with gzip (17,485 bytes in all), and the limit went from 16.9 to 17.6 kB.
Most pages that read also write. The other two features are entry points, and cost the core nothing.

## `preload`

`POST /query` is a client of the node's own gateway, as `/live` is, so tokens, quotas and the allow-list have one implementation. It takes several queries,
since two requests could show half a transaction. Cells travel as text, and both sides parse them, so `bigint` and microseconds need no serialiser.

The browser subscribes afresh, and so gets the rows twice. Resuming from the preload would spare that, but resumes come only with a hello, and a navigation's preload meets an open connection.
A hook that hydrates after the others of its preload have gone live shows `loading` for a moment. Rows that came back later could be revoked ones.

**What a tester (a model) found.** A preload that came after the live rows replaced them, and one that was parsed in each render never gave way. A hook now passes over a preload that it first meets with an answer.
Any client showed a preload that no other had mounted, as a router may keep one past a sign-out. It now names its token's `sub`. All claims would be stricter, but a server may sign its own token for the user.
A proxy's JSON error counted as a node's, so the next URL was not tried. `POST /query` ignored a misplaced `after`.

## `changes`

Each loop has its own connection, because a connection has one position, and a slow loop must not hold up other results. Go stops reading. JavaScript cannot, so it disconnects at 500 waiting steps and has the rest replayed.

The cursor holds the rows: edits go by place, and a resume must hash the result. A short cursor needs the node to send the result at the old position, which the engine
computes for the hash but does not deliver. That is the next step if cursors of large results prove costly.

**A wrong guess.** The first version took a change edit for a changed row, and its tests passed. A mirror by key, under 300 random transactions on a list with a `LIMIT`, then counted 518 faults: an edit turned job 39 into
job 56, and a row that stayed was removed and inserted. Edits promise only the right result, and a node may not reveal its keys. So the client cancels equal rows and pairs the rest by a key that the caller names. The mirror then counted none.

On PostgreSQL 18, a worker of each library got each of 7,583 commits once, through its own restarts, a pause of 5 s, two stopped nodes and a killed one.

## Times

Medians of 15 in ms, over two runs: Node.js 20, one node and the stand-in, all on two cores, with rows of three columns. `changes` was timed before it paired rows.

| | 10 rows | 10,000 rows |
|---|---|---|
| `query` over HTTP | 13–16 | 35–48 |
| A new WebSocket until its first result | 13 | 39–47 |
| `mutate` until settled, with the write | 13 | 12–15 |
| A write until `changes` gives it | 3–4 | 3–7 |
| Reading a cursor (0.7 kB and 308 kB) | under 0.1 | 3 |

HTTP is no faster than a WebSocket here, since the node opens one to itself. What it saves is the glue.

## The hand-over of preloaded rows, as built

*From [the manual](../docs/reference/typescript.md), as it stood at commit fe19db2b.*

The hook gives the preloaded rows as `stale`, on the server and while it subscribes. Once all mounted hooks of a preload have answers, they go live in
one render, and its rows are not used again. That happens at the latest 2 seconds after the first answer, for which later saved rows count. A hook without one is then `loading`. A hook never gives them if its client has other [claims](../docs/reference/typescript.md#connecting),
or no token yet, unless it has hydrated them. So preload with the claims that the browser has. Those of an `anon` token that says nothing of its bearer show to all.
A `Date` that Drizzle or Kysely compares with a `date` or `timestamp` is read in the server's zone, so those rows can differ from the live ones.
For an endless list, preload `firstPage(query, { size })` of `/server`, and use `usePreloadedPages(query, preloaded, { size })`.
`mutate` does not patch them. They are one user's, so keep the page out of shared caches.

## Rare cases, as of 0.4.0

- Patches apply in the order of their writes, and are never saved. One that would hide a later write that has arrived may go early. While one throws, its result has that error. A reset for other claims drops them all.
