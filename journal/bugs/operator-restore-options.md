# The wrong options hold after a restore that makes the database anew

**Found by** a tester of the operator's tools, with `--clean --create` and with a recovery to an earlier time. Another tenant's rows, or a left-out table, were served.

**Cause.** [The fix of known-32](known-32.md) ordered whole records, by a number that a restored database raises by itself.

**Fix.** Each list holds as a setup gave it last, in the database and on the nodes alike.

| Case | Now |
|---|---|
| Nodes undid a setup that repeated the dump's list. | A list that is given counts as new after a restore. A recovery cannot be told from a restart, so it does after a restart too. |
| One stale node led first, and its new record erased the others'. | Nodes merge what they hear, and keep for each list the record in which it was given last. |
| A setup gave only `--fixed-setting`, and the dump's `--setting` stayed. | The two lists come back apart. A setting that would be in both stays in the later. |
| A dump without the schema had lost the mark of its first setup. | Only two marks that differ keep settings from coming back. |
| Lists from 0.2.0 had no time. | Among those, the nodes' count. |

**Cost.** One more empty publication for the first setup with options after each restart of the server. While only the stale node runs, and its role's comment has no copy, the dump's options hold.

**Test.** `TestTheOptionsThatWereGivenLastHoldAfterARestore`.
