# useLivePages rendered old rows as live

**How it showed.** A list was hidden in React's `Activity`, and a commit took its rows from the user. Shown again 5 s later, it had one render with those rows as `live`, beside a count of 0. After a sleep it likewise had a render as `live` beside a hook that was `stale`. Found by a tester (a model) of the clients.

**Cause.** The list's result was renewed only by publications, which it does not hear while hidden, and which come after such a render.

**Fix.** Each read of the result asks the pages' views, as `useLiveQuery` does.

**Cost.** A render looks up each page's view. For the size, see `bug-old-error.md`.

**Test.** "a list of pages is stale just after a sleep…" in `clients/js/test/react.test.tsx`.
