# edge-8: Kysely's dates selected the wrong day, and `bytea` was no Buffer

**How it showed.** East of UTC, `.where("day", "=", row.day)` gave the row of the day before. `.toString("hex")` of a `bytea` gave `0,255`. Dates that are infinite, BC or past 9999 were invalid, and `numeric[]` had strings.

**Cause.** A `date` was read as local midnight, and every Date was sent in UTC. The `pg` driver sends local time with its offset.

**Fix.** Under Kysely a Date is sent in local time, with the seconds of old offsets. One that was read from a `timestamp`, which Fanlight reads as UTC, is remembered and goes back in UTC. `driver.ts` has the driver's other values.

**Cost.** Outside UTC, a Date of your own that is compared with a `timestamp` column under Kysely now means local time, as in `execute()`. `numeric[]` has floats there.

**Test.** `clients/js/test/cluster/driver.test.ts`, which compares with `pg` in four zones.
