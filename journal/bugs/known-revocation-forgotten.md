# Revocations were lost with all disks

**How it showed.** The manual admitted it.

**Cause.** Only nodes had the list.

**Fix.** The reader keeps it in the lease, encrypted. See [the design](../revocations-in-the-lease.md).

**Cost.** Each change writes the whole list to the database's log.

**Test.** `TestRevocationsOutlastAllDisks`, on PostgreSQL and the stand-in.
