# A preload with a Date was not found in another zone

**How it showed.** A browser in Berlin showed `loading` for what a server in UTC had preloaded. Found by a tester of the clients (a model).

**Cause.** Results were found by their parameters' text, which has the device's zone for Drizzle and Kysely.

**Fix.** They are found by a second form of the parameters, in UTC.

**Cost.** None.

**Test.** "a preload with a Date…" in `clients/js/test/preloaded.test.tsx`.
