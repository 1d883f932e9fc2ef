# At the user's limit, a kept query went first and in silence

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** Three closed screens grew past `--max-user-mib`. The node ended the largest query, which was the kept one, and no event came.

**Cause.** Room was made only for a subscription that somebody watched.

**Fix.** Closed queries give way to a pinned one too, which is then asked for again. Any end of a pinned query gives `unsaved`.

**Cost.** None.

**Test.** "at the user's limit…" in `clients/js/test/offline-kept.test.ts`.
