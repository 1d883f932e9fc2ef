# Revoking a user's tokens

Topic: Clients and sign-in

A security review of 0.3.0 ended a session at the provider, and rows kept coming until the token expired. A policy that looks the
session up works, but puts every session on every node's disk.

This is the first design. [The second](revocations-in-the-lease.md) replaced its rules on the database and on a node that was away.

## Where the list lives

| Option | For | Against |
|---|---|---|
| A table in the database | One truth, with the log's order. It survives the loss of all disks. | A new version of the setup, so an upgrade step, and the same again in the stand-in. No revocation while the database is down, or reaching a node that is behind. |
| The control row | No new table | The reader rewrites it ten times a second, so each entry would cost the database's log its size that often. |
| **Each node's disk, merged** | Needs no reader and no database, and takes one round trip | Lost with all disks. Needs a rule for a node that was away. |

The last was built, and the others were only reasoned about. The list has one entry for each issuer, claim and value. The later entry wins, and an undo stays as an entry, so
lists merge in any order. A new entry is dated after the one that it replaces, whatever the clocks say.

The node that is told passes the entry to its live peers and waits for their disks. Every status also has the list's digest, eight bytes, and a node fetches any list whose digest
it has not covered. It remembers its own earlier digests, or each revocation would have all nodes fetch all lists because of the statuses that were on their way.

## A node that was away

Such a node must not sign anybody in from its old list. Three rules were considered.

1. Refuse sign-ins whenever a peer's digest differs. Each revocation would then turn everybody away for a moment.
2. Ignore a peer's proof of freshness while its digest differs. A node that starts as the reader needs no peer's proof.
3. **If the news comes while the node is not ready, it stays so until it has the list.** A follower becomes fresh only through a status, and that has the digest. A node that is ready has only a fetch to make.

A peer that has gone holds nobody up. So a node that starts with no peer that has the entry serves without it, which the manual says. Only the first option above would close that.

## Which tokens

`iat` is in whole seconds, so the revocation's own second is refused. Adding the 30 s that are allowed for the issuer's clock would refuse a user who signs in again at once,
which is the usual thing after a stolen token. An `iat` that is missing, or in the future as one in milliseconds is, counts as older than everything.

A connection keeps its claims as the text that the engine has anyway. Parsing 200,000 of those would take about the second that is promised, by estimate, so a search for the value comes first.
Two holes were found by reading. A revocation can pass a connection by between the check of its token and the noting of it, so the token is judged again after that. And
a slow client can refresh to another user and still have minutes of the first one's output waiting, so former claims are kept while it does.

On three nodes on one machine, all sockets had closed 68 ms after the command's process was started, and 149 ms under the race detector on busy cores.

A tester found two more. A node that restarted while cut off had heard of no peer, so it alone was a majority, and the command succeeded. The addresses of `--join` now count.
And a token whose `iat` was 3 s ahead kept its open stream, though it had signed in before the revocation. A connection now counts as no newer than its sign-in.
Such a token can still sign in again, since nothing in it says that it is older. `--newer-too` is the cure.

## Several issuers

A token's unverified `iss` chooses the keys, so no issuer can sign for another. That does not stop a policy on `auth.uid()` from taking one provider's user 42 for the other's.

| Option | Why not |
|---|---|
| Demand different roles | A policy `TO public` still confuses them. |
| Always put `iss` before `sub` | Adding a second issuer would change every user of the first, and break casts to `uuid`. |
| **Each entry must state a prefix** | Chosen. It may be empty, as when users move between providers with their IDs. |

`--jwt-role-claim` would have opened a hole. A visitor's token skips the checks of issuer and audience because its `role` is `anon`, and another claim could then have given it any role. Such a token is now always `anon`.

## Rare cases, as of 0.4.0

- A newer token is one whose `iat` is after the second of the revocation, by the issuer's clock. If that is ahead, a token from just before is closed, but can sign in again.
