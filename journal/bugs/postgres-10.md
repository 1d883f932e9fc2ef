# Updates fail just after a table loses its key

**Open, and narrowed.** Updates fail between the `DROP` and the reader's repair (`TestAnUpdateRightAfterItsKeyIsDropped`). PostgreSQL refuses an update if a publication sends the table's
updates and the table has no replica identity. So one of those must never hold, and each way to see to that is worse than the bug. Figures are from version 18, with
`full_page_writes` off and an integer updated in 2,000 rows.

| Way | Why not |
|---|---|
| `REPLICA IDENTITY FULL` on every table | Each update logged 437 bytes in place of 316 beside 100 bytes of text, and 20,319 in place of 236 beside 20 kB. Updates then fail after a virtual generated column is added, or under a publication with a column list. |
| A publication without updates, switched on only for reading | The sender judges each change by the catalog of its time. It sent nothing for an update from before the switch. |
| A unique index of Fanlight's own as the identity | It slows every write, and would still refuse duplicates after the key is dropped. |
| An event trigger | It needs a superuser, and runs inside the application's transaction. |
| An output plugin that needs no publication, such as `test_decoding` | Not tried. It would end the bug, but takes another decoder, and a server need not have it. |

An event trigger was weighed again. It is the only way that also serves the dropping transaction. But every dump would have it, and would then need a superuser to restore, which is a commoner harm.

## Reacting from the witness

The publisher woke only once the change had been described, and began with questions about restores and options. Now the witness tells of each commit that may have written `pg_index`, and one statement
beside the publisher takes the tables without an identity out. It checks again under their locks. It waits 10 ms first, so that a script whose next statement adds the new key still needs no copy.

| Tables | Updates failed for, before | After |
|---|---|---|
| 20 | 79 to 190 ms | 14 to 22 ms |
| 2,000 | 248 to 443 ms | 20 to 61 ms |

That is eight drops each, with one node and PostgreSQL 18 on three busy cores, timed by a loop in the server that tries an update every millisecond.

**Cost.** One statement after each commit that makes or drops an index, at most 100 a second. A new key that comes 10 to 100 ms after the drop now costs the table a copy, as a later one always did.

**Test.** `TestUpdatesWorkAfterAKeyIsDroppedThoughThePublisherIsBusy`.
