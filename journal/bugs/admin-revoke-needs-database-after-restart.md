# A node that restarted while the database was down could not revoke

**How it showed.** A tester (a model) of the operator's tools found it. The command failed there, and the user's subscription on a peer stayed open.

**Cause.** Revocations passed only between kin, and two processes become kin by visiting the database.

**Fix.** They also pass between mates: nodes of the saved roster with the same history, while one has yet to reach the database. See [the design](../who-is-kin.md).

**Weighed.** Trusting any address of `--join`. A staging node with the original's list would then revoke there.

**Test.** `TestACommandSucceedsOnlyIfNoNodeCanServeWithoutIt`, also with an emptied disk.
