# An upgrade kept publishing tables that `--leave-out` had missed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** 5b3f869 was given `--leave-out 'public.a, public.b,public."ApiKey",Public.Tokens'`. After the upgrade the last three tables were still served, and the setup warned of nothing.

**Cause.** The setup worked out the readings of a name only for the flag's value, and never for a stored list.

**Fix.** The list is stored as it was given, and `fanlight.tables_like` reads each part whenever it matches tables. So a printed script does the same. Each setup reports on the stored list.

**Cost.** Each match runs two regular expressions on each part. That was not measured.

**Test.** `TestAListFromAnEarlierReleaseIsReadLikeANewOne`.
