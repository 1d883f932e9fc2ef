# A dump from under an earlier release does not restore with `--clean`

**Open. Found by** a tester of the operator's tools. [The first entry](restore-across-releases.md) has the cause and the tests. Nothing more was built.

The fix to try was a second schema for each release's new objects, with no dependency on the first. That contradicts [the fix of a leak](ops-going-back-publishes-left-out.md):
an earlier setup must fail on an upgraded database, and what stops it is a new view that depends on `fanlight.settings`. That setup and that release's dump both begin with a
`DROP VIEW` of it, so no dependency can stop one and let the other pass. The leak is the worse of the two, since this restore fails with an error.

**Weighed again, and not built.** An earlier setup could be stopped by removing `mark_restart_point`, by which it knows its schema, in place of the dependency. But earlier nodes call that during an upgrade.
And the three releases' dumps each drop other objects before the schema, so no one content of it suits them all.
