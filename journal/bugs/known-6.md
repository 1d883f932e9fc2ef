# A former primary that nodes have no address for keeps the slot

**Open. Found by** a tester of the operator's tools. [The first entry](slot-on-former-primary.md) has the cause, what was fixed and the tests. Nothing below was built.

| Way | Why not |
|---|---|
| Have the new primary's log void the slot, as from version 16 its removal of catalog rows does on a standby | With `hot_standby_feedback` that very slot keeps those rows, and without it only the log is at stake. |
| Keep the former addresses on the nodes' disks | It helps only if all nodes restart between the switchover and the old server's return, and not behind a proxy. |
| Log in at `pg_stat_replication`'s addresses | The nodes' role cannot see them, and they are hosts that nobody listed. |
