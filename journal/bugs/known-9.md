# A part of a dump takes one more option where Fanlight is not

**Open. Found by** a tester of the operator's tools. [The first entry](partial-restore.md) has the cause and the test. Nothing more was built.

For one schema no fix is possible: PostgreSQL dumps a table's membership of a publication with it.

For data alone, the lease would need neither a table nor a sequence. Nodes of the last releases settle it on that row, so new ones must too while both run, or an upgrade would have two readers.
What else a login can write is in the catalogs, where ten heartbeats a second would leave dead rows that the slot keeps.

**Weighed again, and not built.** Nodes now write the row through a function, which is the first step: a later release can move the lease without changing them. A materialized view would be refreshed by a dump of data, and a large object is in one too.
Making the schema's objects members of `plpgsql` would keep them out of dumps, but takes a superuser, and `pg_upgrade` would drop them.
