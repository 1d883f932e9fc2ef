# Nodes followed the server from before an upgrade

**Found by** a tester (a model) of upgrades, and by a model that read the rules for [two servers](two-servers.md).

**How it showed.** `--db` listed the old server and then the new one, and both ran after a copying `pg_upgrade` from 17 to 18. Nodes that started took the old one, even
while their peers read the new. They showed a revoked row as live, and drew the others after them. A restart of the new server for 2 s did the same, also after a move
by `pg_dumpall` within one version, where both servers are on timeline 1.

**Cause.** Timelines were compared only within a major version, since an upgrade counts from 1 again. Across versions the first host won, and counted as later news.
The old server's heartbeat outlasts a clean stop, and passed for a sign that peers had moved there.

**Fix.** An earlier version is an earlier timeline, with the same two ways back: the later one's host answers with the earlier version, or leaves `--db`.
So is the system identifier that the cluster last left. An upgrade or a dump copies the unlogged heartbeat, so that counts only on a promoted server of the same system. A trial of an upgrade therefore draws no node from a server in use.

A first fix always preferred the later version if neither was in use. The tester showed that a restart of the primary, or of all nodes, then led them to a trial.
Now the server that nodes last followed loses only if both control rows are the same, so that no node has used it since the copy.
Another tester (a model) found that a listed server with no setup could make the real primary a former one. Such a server now wins over none, and its timeline is not noted.
That tester also drew the live cluster to a trial by running a separate node there. Use of the later server now counts only if the earlier is neither in use nor the one last followed.
Such a node also spared the others their wait of 5 s, so a short restart of the primary led them to the trial. It no longer does (`TestATrialWithANodeOfItsOwnDrawsNoNodeDuringARestart`).

**Cost.** After going back to the old server on another host, results stay stale until the new host is out of `--db`. The first start after an upgrade onto another listed host can wait 5 s.
If `--db` lists a trial and the primary is down for over 5 s, nodes follow the trial, as they do a promoted standby. Each login to one of several hosts takes one more statement.
The `timeline` file and statuses have two more fields, which nodes without them ignore.

**Limit.** Nodes know of a move by a dump only if one of them followed the old server with several hosts listed, and may call `pg_control_system()`. Otherwise the two are
[servers with one timeline number](two-servers.md).

**Since then,** [the rule for two servers](two-servers.md) has replaced this ranking, with its cost and its limit. Nodes move to an upgraded server or a copy on another listed host when the operator names it.
`TestACopyByADumpIsFollowedOnlyOnTheOperatorsWord` and the upgrades in `TestChoose` cover that.
