# Nodes describe the database through an earlier release's functions

**Found by** a tester of the operator's tools. After the upgrade, a dump from under 0.3.0 was restored while nodes ran. They stayed ready, took the server for 15.0, and sent a row that a policy with `SIMILAR TO` hides.

**Cause.** The reader asked `fanlight.check_release()` whether the schema was its own. The dump put back that function too, with its own edition.

**Fix.** Nodes name the edition that they need, to a function that no earlier dump has. Each description and each recall of the options goes through it, so results are stale until the setup has run.

**Test.** `TestNoDescriptionIsMadeThroughAnEarlierReleasesFunctions`.
