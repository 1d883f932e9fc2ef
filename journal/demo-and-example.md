# The demo's pages, and an example that is installed

Topic: Clients and sign-in

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

A trial of the demo and the dashboard in Chromium, as a new user, found eleven faults. The worst assigned the wrong job on a phone.

## The pages

| Fault | Cause and choice |
|---|---|
| A second tap assigned the row above | A notice pushed the board down, and the guard knew only a row's index. Floating the notice mends that case, but one list that grows still pushes the next. So each update now measures all lists' rows in the viewport before and after. Offsets in the document lost, since they also change when the browser anchors the scroll and nothing seems to move. |
| The focus fell to the body | Nodes' chips are updated in place. When a row goes, its successor gets the focus, but not that row's button: another user's commit would otherwise aim Enter at a different job. |
| 10 commits a second at rest | Heartbeats. A new counter has the commits that change a published table. The old one stays, since it is documented with heartbeats and a test paces them by it. |
| 36 s of "behind" with no hint | The reader awaited a longer log. Its view now has the roster's absent nodes and the time left, so `status`, the dashboard and the demo give one sentence. |
| Two names for a node | The demo and `dev` now use the peer address. A flag `--name` lost: a node that is down cannot report its name, and that is the one that messages are about. |
| Cut figures at 390 px | Rows become labelled cards. Hiding columns would have lost figures. |

Tallyhouse has no place for a job, and the stand-in no PostGIS. So the visitor drops a pin, and the query uses `point` with the longitude scaled.
The search uses `simple` with prefixes, since a half-typed word does not stem as the whole one does.

## The installed example

The browser test of offline storage imported the client's source, and its page's server stayed in reach. `examples/offline` has a service worker, and its
test kills that server and the nodes. It runs with the two tarballs, and with `go install` and `npm install` from a local git URL: 27 s and 62 s on one core.

`npm install URL#path:clients/js` failed in npm 11.19, which drops the path once it has resolved the commit. So the root has a `package.json` that builds and
exports the client, and a test keeps it equal to the client's own. The example has no lock file, since it does not name the client until a user installs it.

## Supabase's own tables

`supautils` runs `ALTER PUBLICATION` as a superuser for members of `supautils.privileged_role`. The report proposed to try the statement before refusing.
But the refusal comes from a view that `check` reads too, and a failed try would have to be stored. So the view reads that setting. Such a login still cannot set a replica identity,
so a table without a key stays refused. If the setting is there without the module, those tables wait, and the login's own are published apart from them.

With `supautils` built from its source on PostgreSQL 18, and small imitations of the two tables, the old build refused `storage.objects`. The new one kept it current, and a policy that reads `auth.users` too.
The test in the suite stands in for the module with a `SECURITY DEFINER` function.

A review found two bad defaults. Any word in a function's body counts as a table's name, so a helper that read `public.users` brought `auth.users` to the nodes' disks, with its hashes of passwords.
A table of `auth` now needs its schema in the body or on the function's own search path. And `realtime` was published unless the user left it out, so it is refused again.

[PostgreSQL's rules](../docs/guide/postgres.md#postgresqls-rules-for-a-published-table) hold for Supabase's own migrations too. One that drops a published table's key and updates it in the same transaction fails.
After the commit, the table leaves the publication and its updates work.

## A second trial of the clients

One run each, in ms, with Node.js 20, a node and PostgreSQL 18 all on one core. Most are medians of 3 or 7.

| | 10 rows | 10,000 rows | after the fixes |
|---|--:|--:|--:|
| `query` | 21 | 84 | |
| `preload` of the rows in 100 queries | 30 | 328 | |
| Saving, and restoring, with a store in memory | 1, 1 | 7, 44 | |
| One `mutate` | 13 | 11 | |
| 200 overlapping calls of `mutate`, whose patches map all rows | 808 | 9,550 | 6,039 |
| A commit that shuffles the order, to a subscription | 11 | 1,098 | 265 |
| The same, to `changes` | 3 | 1,048 | 308 |
| The same, to Go's `Changes` | 2 | 238 | |
| `changes` catching up with 1,000 commits, and in Go | 163, 11 | 493, 280 | |
| The same in TypeScript, reading each cursor | 367 | 3,421 | |

`fanlight types` took 0.3 s for 10 queries and 0.9 s for 2,000. Under an allow-list of those, `IN` with 3 and 8,000 parameters took 9 and 90 ms.

**The shuffle** was the worst, since any page meets it through no fault of its own. Each move spliced two arrays of objects. From 16 moves, a step now splices one array of
numbers and orders the rows once. Alternating the builds three times, applying 10,000 moves went from 560–660 ms to 40–56, and 1,000 from 53–67 to 6–8. One move is unchanged.
10,000 changes in place went from 3 ms to 5, because cells are now copied, which let `changes` share the loop. Keeping the numbers for good would cost each single edit a pass over all rows.

**Overlapping writes.** A new patch now builds on the last rows. Each commit must still run all open patches, which are opaque functions, so the manual says to make one `mutate` of many rows.
The two fixes took the bundle past its limit of 17.6 kB, which is now 17.8.

**Types.** Parameters could not be `null`, so an optional filter did not compile. A `jsonb` one took anything, but the client sends only an object as JSON. Enums were strings. All three are mended.
