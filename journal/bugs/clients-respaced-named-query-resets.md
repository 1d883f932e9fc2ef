# A new line break in a named query made a worker miss transactions

**Found by** a tester (a model) of the clients.

**How it showed.** After such an edit of the list, a cursor of `@jobs` that was 4 s old got the reset `mismatch`.

**Cause.** A cursor bound the file's bytes, which the client never sent.

**Fix.** For a name it binds the query's canonical form. The list's shape would not do, since that ignores how parameters are numbered.

**Cost.** A node of b3c56ee2 gives the new cursors `mismatch`.

**Wrong turns.** At first that release's cursors were not taken either, so its workers would have missed transactions. They are now renewed.

**Test.** `TestACursorOfANamedQueryOutlivesItsSpelling` and `TestANamedQueryStaysTheSameHoweverItIsSpelled`.
