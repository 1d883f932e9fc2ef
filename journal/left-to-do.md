# What is left to do on correctness

[The README](../README.md#known-issues) lists the open bugs. This has the rest.

## Not built

- The catalog's design: one table of all of PostgreSQL's catalogs, a doubt that narrows only by proof, and its generated test. Fixes of needless resets wait for that test.
- A check of each finished plan, that nothing which may fail has moved ahead of its guard.
- One account for all of a node's memory (known-44).
- A test of upgrades from ea833c5 and b3c56ee2 by the changelog's steps, with options and old clients.
- Tests that are expected to fail, for the README's bugs that neither `testkit.KnownBug` nor `e2e/open` names. The scripts in `e2e/open` should become Go tests.
- No fix was tried for known-27, known-29, known-36, known-37, known-38 and known-40, nor for known-41 beyond `SKIP LOCKED`.
  For known-36, no sample finds an added stop word, so the files must be read, which takes a superuser's setup. For known-37, a refusal would close pgvector on every ARM server.

## Not run

- 200 fresh seeds of the differential tests (known-28), and the recorder on the fixed code.
- `pg_upgrade` from 15 to 18, which failed on the test machine without Fanlight too.
- A search for the fix that [doubled the p99](../docs/performance.md#on-postgresql-18). It rose most beside the 40,000-row transaction, so the fence's wait for possible migrations is the first suspect.
- Most of the catalog's new tests, against the code from before their fixes. Their checks from outside failed there.
- A second tester's trial of the fixes to restores, silent connections, switchovers, keys, the Go client and the stand-in, and of the `refix` fixes.

## Leads that nobody has shown

- If the address moves to a promoted server that refuses the login, the old one's rows were still live after 25 s. Seen twice.
- Results go stale after 9 s if new connections fail while existing ones work.
- A looping set function under `LEFT JOIN LATERAL` gives `XX000`.
- One `VACUUM FULL` of a table, and one empty partition, each caused a copy under the recorder. About 150 tries did not repeat the first.
- Error `53200` in PostgreSQL's sender, or dropping the empty second publication before PostgreSQL 18, may start a new history.
- Damage to a node's log before its checkpoint may discard a usable copy. A clash of keys on disk retries a huge commit in memory.
- In the TypeScript client, a worker that gets `53000` may start afresh, and a saved error failed a new subscription once.

## Work that is only in the history

The commit "Keep the work that followed b3c56ee2 and never landed" has features and speed work that nobody tested from outside. None of it is in the tree,
except the fixes that were brought over one by one. Its `journal/bug-rare-errors.md` has differences in bit strings and `RANGE` offsets that were not tried here.

Three fixes came too late for a full run, and are not in the tree either:

| commit | has |
|---|---|
| 4da0f929 | A join's key that can fail waits for the joins before it. It may cover part of refix-cast-in-join-key-quotes-hidden-row. The planner's tests pass. |
| a4fa290b | A test that is expected to fail, for what is left of query-definer-order-ranks-hidden-value. |
| 6828e0f5 | Fixes for refix-remounted-hook-loses-guess and refix-settled-swap-repeats-row, which were not run. |
