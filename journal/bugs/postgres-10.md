# Updates fail just after a table loses its key

**Open.** Updates fail between the `DROP` and the reader's next pass (`TestAnUpdateRightAfterItsKeyIsDropped`). PostgreSQL refuses an update if a publication sends the table's
updates and the table has no replica identity. So one of those must never hold, and each way to see to that is worse than the bug. Figures are from version 18, with
`full_page_writes` off and an integer updated in 2,000 rows.

| Way | Why not |
|---|---|
| `REPLICA IDENTITY FULL` on every table | Each update logged 437 bytes in place of 316 beside 100 bytes of text, and 20,319 in place of 236 beside 20 kB. Updates then fail after a virtual generated column is added, or under a publication with a column list. |
| A publication without updates, switched on only for reading | The sender judges each change by the catalog of its time. It sent nothing for an update from before the switch. |
| A unique index of Fanlight's own as the identity | It slows every write, and would still refuse duplicates after the key is dropped. |
| An event trigger | It needs a superuser, and runs inside the application's transaction. |
| An output plugin that needs no publication, such as `test_decoding` | Not tried. It would end the bug, but takes another decoder, and a server need not have it. |
