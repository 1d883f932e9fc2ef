# A node died when the reader of its output ended

**Found by** a tester (a model), on real nodes.

**How it showed.** A node had `--audit-log -`, piped to a program that ships the lines. That program ended. The next sign-in killed the node, with no drain and no line in its log.

**Cause.** Go ends a process on a write to a broken pipe at descriptor 1 or 2, unless it handles SIGPIPE.

**Fix.** `fanlight node` handles the signal. The audit log then reports its trouble as it does for a full disk. Ignoring the signal would also do, but child processes would inherit that.

**Test.** `TestANodeOutlivesTheReaderOfItsOutput`.
