# A new node stopped if the database was slow

**Showed.** A node without data exited when its first statement timed out.

**Cause.** Any failure but "busy" counted as a mistake in the URL.

**Fix.** Only a refused connection, an unknown host or a missing socket counts, for 3 s on end.

**Test.** `TestANewNodeOutwaitsADatabaseThatTimesOut`.
