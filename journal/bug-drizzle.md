# Under Drizzle, a Date selected the wrong day, and a subquery as a field threw

**How it showed.** East of UTC, ``sql`${jobs.day} = ${picked}` `` gave the rows of the day before. A scalar subquery among the selected fields overflowed the stack. Found by a tester (a model) of the clients.

**Cause.** Drizzle leaves a Date to the driver where no column encodes it. `pg` sends local time, and the client sent UTC. A subquery is a proxy that hides its methods, so it was taken for an object of more fields.

**Fix.** Such Dates are sent [as under Kysely](bug-edge-8.md). A subquery is known by its brand, and its decoder is read after `toSQL`, which sets it.

**Cost.** Outside UTC, a Date of your own in a `sql` template now means local time when it is compared with a `timestamp`, as through `pg`.

**Test.** `driver.test.ts` and `orm.test.ts` in `clients/js/test/cluster`, which compare with `pg`.

## Every difference from the libraries

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

- Equal queries share one subscription, which ends a second after its last component, or sooner if a new query passes a limit beside it. A function for Drizzle's `mapWith` or `fromDriver` that is written inside a component converts all rows again at each render. The rows stay the same while its values do: plain data, `Date`, `Map`, `Set`, `URL`, `RegExp`, typed arrays, and those of Temporal, decimal.js, big.js, bignumber.js and Day.js. Functions cannot be compared, nor can instances of any other class or of a subclass, which may have private state. With those each render has new rows, and an effect on them that sets state loops. Then move it out of the component, or into `useCallback`. If it throws, that hook has the error until a render or a step mends it.

Selects, `findMany` and `findFirst` work, and the last gives no row or one. Drizzle's schema converts
the values, so `parsers` and `columnKey` do not apply. An outer-joined object is `null` only if all of its
columns are, where Drizzle looks at the first. A NULL in a column's array stays `null`, where Drizzle may make `0` of it or throw. Rows under `with` are left to Drizzle.
The client reads fields that Drizzle does not document,
and is tested with version 0.45.

As under `pg`, a `bigint` is a string here, a `numeric[]` has floats, and a `date` is a `Date` at local midnight. In both libraries, a `Date` that you
pass is in local time unless a column of Drizzle's encodes it, and a `bytea` is a `Buffer` if the runtime has those. Unlike there, a `timestamp` is read as UTC,
and such a `Date` goes back in UTC, so that it finds its own row. An `interval` is a string, the infinities are the first and last `Date`,
and an array of any type is an array.

The client needs the option `kysely` to find a query's plugins, also those of `withPlugin`. `CamelCasePlugin` renames keys as it does
in Kysely, inside JSON too, and each hook runs its own. A plugin that only changes the SQL works. A query throws a `TypeError` if any other plugin reads
its result or does not hand it on at once, as `ParseJSONResultsPlugin` does. If the plugin changes it afterwards, the result has that error. To find that out, the client calls `transformResult` with no rows.
It uses methods that Kysely does not document, and is tested with version 0.28.

`client.onEvent` sees every transaction as its own `step`, with the subscriptions that it changed. Its
other events are `progress`, `reached`, `stale`, `live`, `connected`, `disconnected`, `unsaved` and `failed`. A hook's subscription to a Drizzle select with an expression
holds unconverted rows, so read those from the hook.
