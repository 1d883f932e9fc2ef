# Under Drizzle, a Date selected the wrong day, and a subquery as a field threw

**How it showed.** East of UTC, ``sql`${jobs.day} = ${picked}` `` gave the rows of the day before. A scalar subquery among the selected fields overflowed the stack. Found by a tester (a model) of the clients.

**Cause.** Drizzle leaves a Date to the driver where no column encodes it. `pg` sends local time, and the client sent UTC. A subquery is a proxy that hides its methods, so it was taken for an object of more fields.

**Fix.** Such Dates are sent [as under Kysely](edge-8.md). A subquery is known by its brand, and its decoder is read after `toSQL`, which sets it.

**Cost.** Outside UTC, a Date of your own in a `sql` template now means local time when it is compared with a `timestamp`, as through `pg`.

**Test.** `driver.test.ts` and `orm.test.ts` in `clients/js/test/cluster`, which compare with `pg`.
