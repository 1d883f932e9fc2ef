# A dump of data alone could not be restored

**How it showed.** A tester (a model) of the operator's tools found it. `pg_restore --data-only` failed on the key of `fanlight.control`. In one transaction, none of the application's rows came back.

**Cause.** The dump has the lease's row, and nodes put their own back within 100 ms of a `TRUNCATE`.

**Fix.** The row's `id` is a generated column, which dumps leave out. It is 1 only inside `fanlight.restore_control`, so a restored row gets `NULL`, collides with nothing and is never read. A trigger would not do, since such restores often run with `--disable-triggers`.

**Cost.** A restored row stays in the table, unread, until the next setup or crash.

**Test.** `TestADumpOfDataAloneIsRestored`.
