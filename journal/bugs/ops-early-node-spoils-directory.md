# A node that started too early spoiled an earlier release's directory

**How it showed.** A tester (a model) of upgrades found it. A new node started before the new setup, while the database was away. It later stopped and asked for the setup, but 0.3.0 could no longer open the directory.

**Cause.** The check of the setup gave up after 3 s or any other error, and the directory was then opened, which raises its format.

**Fix.** The node waits for the database before it opens such a directory. A signal ends the wait.

**Cost.** Until then it answers on no address. With several hosts in `--db` and none chosen it goes on as before, since only a running node can be told the primary.

**Test.** `TestAnEarlierReleasesDirectoryIsLeftAloneWhileTheDatabaseIsAway`.
