# Bindings for other frameworks, and a fake client

Topic: Clients and sign-in

## The problem

Two lines of glue gave an adopter's Vue app its rows, but not shared subscriptions, one render for each frame, optimistic writes or endless lists. Those were reachable only through React's hooks. Tests had no fake.

## One source under all bindings

The views that React uses knew nothing of React. `sources.ts` adds a query's conversions and patches to them, and each binding is only the framework's way to watch that.

- **Vue** gets refs that read on demand. A `computed` or a ref that is set would be right in a render, but a synchronous watcher would see one query before the other. A test has such a watcher.
- **Svelte** gets plain stores. `createSubscriber` would read on demand too, but needs Svelte's modules, which `require` cannot load. A server's render subscribes and leaves in one task, so the store starts a microtask later, and needs no guess at where it runs.
- **TanStack DB** gets differences by the identity of rows, after the equal ends are cut off. Rows that must go are truncated, since ordinary changes wait for a write that is under way.

## The fake is the real client

A fake with its own state would drift from the real one at each change. So `fakeClient` is the client on a node in memory. Turning a test's rows into text would have needed each column's type, and Drizzle's conversions backwards. Instead the node sends only each row's number, and the client looks it up.

## Figures

One run on three busy cores, in Node.js 20 with happy-dom, from the packed package. Times are in ms, include the commit, and have a poll of 1 ms in them.

| | 10 rows: first | step | 10,000 rows: first | step |
|---|--:|--:|--:|--:|
| Vue | 17 | 5 | 293 | 10 |
| Svelte | 17 | 4 | 351 | 34 |
| TanStack DB | 16 | 4 | 212 | 5 |

All three share the client's part, so what Vue and Svelte add at 10,000 rows is their own pass over the list.

The scenario first hung: Svelte needs the condition `browser`, under which the package `ws` is a stub that throws. It runs under Node's own runner, and the fake client also under Jest. Vitest was not tried.
