# A query that loaded during a write counted it twice

**How it showed.** A total was `live` at 2 after one insert into an empty table. Found by a model that read the journal and the manual against the promises.

**Cause.** A patch took the first rows that it met for those from before the write.

**Fix.** By [the rule of origins](client-tenant-switch-in-outage.md), a patch starts only on rows that have not changed since the write began.

**Cost.** A query that first loads during a write shows it only when it arrives.

**Test.** "rows that first load during a write…" in `clients/js/test/mutate.test.tsx`.
