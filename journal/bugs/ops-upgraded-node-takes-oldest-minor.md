# Amid an upgrade, a node took the server for its first minor release

**Found by** a tester of the operator's tools (a model), in the changelog's rolling upgrade from 0.3.0, on PostgreSQL 15.20.

**How it showed.** A policy was `code NOT SIMILAR TO '[\d]%'`. While the reader was still of 0.3.0, an upgraded node sent every row that the policy hides.

**Cause.** A node of 0.3.0 encodes a catalog again before it logs or saves it, and so drops the keys that it does not know. A missing `minor` reads as 0, and the new node then followed all bugs of 15.0.

**Fix.** The setup also lists the newer keys as one setting, which 0.3.0 hands on like any other, and `catalog.Decode` takes them from there. That covers the accepted libraries and `version()` too, and a checkpoint that 0.3.0 saved.
A catalog from the setup of 0.3.0 has no such setting. It gets the minor release that 0.3.0 answered as, until the new setup's catalog comes and resets those whom the difference concerns.

| option | why not |
|---|---|
| Refuse what a fix bears on while the release is unknown | All text search would end during each upgrade. |
| Take the release from the node's own login | Not every node has one, and nodes would plan one catalog differently. |

**The other keys that are new since 0.3.0.** Without `order_secret`, each process draws its own. Without the roles' memberships, `pg_has_role` is refused. Without `unread_searches`, word lists are trusted, as 0.3.0 does.
`unheld` and `copy_progress` are set only by a new reader.

**Test.** `TestTheMinorReleaseOutlastsANodeThatKnowsNone`.
