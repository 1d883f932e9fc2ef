# Types that a node holds as text reached clients under internal names

**How it showed.** `inet` was `pg_catalog.inet`, and its array `pg_catalog._inet`. So the TypeScript client gave such an array as one string, never called `parsers: { money: … }`, and gave Kysely's `point` as text. Found by a tester (a model) of the clients.

**Cause.** An opaque type has its qualified internal name, and that was sent.

**Fix.** A column's type is named as by `format_type`, without quotes around a name of yours. The client divides arrays of `box`, `geometry` and `geography` by their own delimiters.

**Cost.** A program that looked for the old names must use the new.

**Test.** `e2e/host`'s `TestEveryTypeReachesClientsUnderItsNameInSQL`, and `clients/js/test/cluster/driver.test.ts`.
