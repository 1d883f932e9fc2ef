# After a switchover, the old slot kept log and stopped VACUUM

**Partly open.** A tester (a model) of the operator's tools found it.

**How it showed.** The primary was stopped cleanly and came back as a standby, with Fanlight's slot. That kept all log there. With `hot_standby_feedback`, `VACUUM` on the new primary removed 0 of 100,000 dead rows.

**Cause.** Slots are not replicated, and nodes only ever used the primary.

**Fix.** Every 10 s the reader logs in to the other servers that `--db` lists, and on a standby drops this database's idle slots of Fanlight. The tester's case then removed all 100,000 rows.

With [failover slots](../failover-slots.md) the stream keeps its slot's name across a switchover, so the reader now drops that one too, unless a tool keeps it moving.

**Cost.** One short connection to each of those servers every 10 s.

**Fixed next, where a name moves.** Each node remembers the last eight IP addresses at which it has met the primary, for a day. The reader visits those that its stream does not come from, and drops the slot on a standby of the same system.
That was first turned down, since the address may have passed to a stranger. So that login takes SCRAM or no password at all, and checks the name's certificate as any other does. A refusal or another system ends the visits.

**Why the rest stays.** Behind a proxy or an IP address that moves, or once they have restarted, nodes have no address for the former primary. `pg_stat_replication` hides it from their login, has no port, and would have them send their password to a host that nobody listed. They cannot drop the slot beforehand, since a shutdown for a switchover looks like one for a restart. A temporary slot would make each takeover a new copy. `max_slot_wal_keep_size` ends the slot in time, and `docs/guide/postgres.md` has the statement that drops it.

**Tests.** `TestASlotIsNotLeftOnAFormerPrimary`, which also shows the open part, and `TestASlotIsNotLeftOnAPrimaryThatItsNameHasLeft`.
