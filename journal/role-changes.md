# Changes to roles on PostgreSQL

Topic: Following PostgreSQL

This design was replaced: see [following-from-outside.md](following-from-outside.md).

## Problem

`REVOKE staff FROM clerk`, `ALTER ROLE … NOBYPASSRLS` and `REASSIGN OWNED` fire no event trigger and
put nothing in the stream. A row committed just after one must not be delivered under the old roles.

## The first design, and why it had to go

The reader asked for a stamp of the roles' row versions after every batch, at most every 2 ms. That
cost 0.26 to 1.0 ms a check, and 0.9 ms of median delay. If the stamp differed, it merged the commits since
the last check into one entry. It had three faults:

- A membership that is granted and revoked between two checks leaves no row. A restrictive policy may
  have applied meanwhile, and while all nodes are down the gap is as long as the outage.
- The merge hit every client. After a crash of all nodes, every client got `mismatch`.
- Two readers merged different spans. A node whose log ended inside the other's entry looked like a fork, which
  once cost a new history in about 37 runs. Asking the peers for their heads first was a patch that we could not prove.

## Options

| option | why not, or why |
|---|---|
| Refuse whatever a gained membership can take rows from. | It keeps P3 and not P2: a brief grant of a permissive role still changes answers. And any restrictive policy `TO` a role would be refused. |
| Reset everyone after any span that nobody watched. | Every failover is such a span, and so are the 2 ms between checks. |
| Statistics of the catalogs as evidence that nothing changed. | They are flushed late, and lost in a crash. |
| The OID counter. | Memberships have no OID on 15, and TOAST uses the counter too. |
| The catalog pages' LSNs, from `pageinspect`; or `pg_walinspect`. | They need contrib modules. The first gives no position, and the second formats every record on the primary. |
| Search the log for a byte pattern on the primary, and fetch it only then. | It saves the bytes on the link. But a transaction's rows and its commit can fall in different searches, so readers would find different commits. |
| **Read the physical log, and look at its commit records.** | Each lists the cache entries that it makes invalid. It is exact, the same for every reader, and needs only `pg_read_binary_file`. |

A physical replication connection would push the log, but needs one of the 8 connections, outside the role's limit.
So the reader polls through the pool, in place of the old check. End to end at 2,000 commits a second, in three
alternating runs on a busy 32-core virtual machine, the p50 went from 2.5–2.9 ms to 2.0–2.1 ms, and three nodes
from 0.80–0.84 cores to 0.87–0.96. Those runs also differ in [streaming](large-transactions.md).

The price is that the whole server's log crosses the link to the reader, and that we depend on the layout of four kinds
of record. A commit's checksum is verified, and an unknown version is refused.

I took the link for the only limit, and was wrong. While another database wrote 330 MB of log in 0.65 s, small commits had a
p99 of 295 to 463 ms, against 46 to 52 without the read. One value of 1 MiB for each statement carried only about 400 MB/s. As 64
rows of 64 KiB it carries 1,600 to 1,800 over loopback, and the p99 was 48 to 52 ms (three runs of each).

## What the log does not say

It gives the commit, and a hash of each key that it touched. The hash of an OID can be matched against the known
roles, and a membership's can be solved for the pair. It does not give the new values. Rebuilding them from heap records
would mean following page images, pruning and each version's catalogs, so the reader asks for a new catalog instead,
and moves it back to the commit.

With several commits before that answer, the catalogs in between carry a *doubt* that names roles. Putting it in the
catalog meant no new kind of entry, and a checkpoint or a new reader in the middle of a span has it too. A role that only
one commit touched has no other values than those at the two ends, so a run of new passwords doubts nobody.

Readers can still differ in one way: a slow one may have to doubt a temporary table's commit beside a `REASSIGN OWNED`.
The chain hashes only positions and times, and the doubt is repeated at each commit that could change it, so a
node can continue one reader's log with another's.

## What went wrong on the way

- Any commit that touched `pg_db_role_setting` counted as a change of our settings. The contract's cases share one
  server, each setup runs `ALTER ROLE … SET`, and two of those reset everybody. The scanner now reads inserts into
  shared catalogs, from the page image if need be, and so starts at the slot's restart point.
- A migration's document absorbed a `REASSIGN OWNED` that committed while the migration ran. The trigger now tells
  its own transaction's rows from others'. Owners are compared by the versions of their dependencies, so a round trip shows.
- `DETACH PARTITION CONCURRENTLY` acts at a commit before its event trigger. Treating it as a change of owners would have
  reset everybody, so a deferred constraint trigger writes the document in that first commit.
- PostgreSQL streams a commit before it shows it to queries. The answer therefore carries its snapshot, and counts
  only for commits that it saw.
- A membership in a role that inherits nothing was passed over. On 15, `ALTER ROLE … INHERIT` and back gives such a role
  rights for a while, and its members got no doubt. A role whose row changed twice now counts, on every version.
- A first copy could start from a catalog with old roles. It checks a stamp in its snapshot.

A test that is now part of `TestTheCatalogIsRightOrDoubtedAtEveryCommit` compared the catalog at each commit with what PostgreSQL said there, while readers
stop and start. In 10 histories of 150 changes on each of 15 and 18, no answer was wrong, and 8 to 33% were in doubt,
with about four changes between looks.

## When a span resets, in full

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

`REASSIGN OWNED`, memberships and attributes are all noticed. But only a login that may read `pg_authid`, as members of `pg_read_all_data` may,
can tell afterwards that an attribute such as `BYPASSRLS` was switched and switched back. With any other login, the next in line uses its
connection to watch for that. Nobody watches while neither it nor the reader is connected, or for a moment after a migration of some 50 tables at once
in any database of the server.

Such a span causes a reset if rows were written in it, or if a transaction that is not Fanlight's ended, anywhere on the server, after a heartbeat or a change of reader in it.
The reset `roles` goes to readers of tables with row security, and to queries that use a superuser's rights or, on version 15, inherited ones.
A restart of the nodes, a takeover or one migration on an idle server resets nobody.
