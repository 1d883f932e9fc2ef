# After a switchover, the old slot kept log and stopped VACUUM

**Partly open.** A tester (a model) of the operator's tools found it.

**How it showed.** The primary was stopped cleanly and came back as a standby, with Fanlight's slot. That kept all log there. With `hot_standby_feedback`, `VACUUM` on the new primary removed 0 of 100,000 dead rows.

**Cause.** Slots are not replicated, and nodes only ever used the primary.

**Fix.** Every 10 s the reader logs in to the other servers that `--db` lists, and on a standby drops this database's idle slots of Fanlight. The tester's case then removed all 100,000 rows.

With [failover slots](failover-slots.md) the stream keeps its slot's name across a switchover, so the reader now drops that one too, unless a tool keeps it moving.

**Cost.** One short connection to each of those servers every 10 s.

**Why the rest stays.** Behind one name that moves, nodes have no address for the former primary. `pg_stat_replication` hides it from their login, has no port, and would have them send their password to a host that nobody listed. They cannot drop the slot beforehand, since a shutdown for a switchover looks like one for a restart. A temporary slot would make each takeover a new copy. `max_slot_wal_keep_size` ends the slot in time, and `docs/guide/postgres.md` has the statement that drops it.

Remembering the address that a name had was weighed too, and not built. That address may have passed to a stranger, who would get the nodes' logins, and it does nothing where the address itself moves.

**Test.** `TestASlotIsNotLeftOnAFormerPrimary`, which also shows the open part.
