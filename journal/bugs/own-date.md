# A Date from an application's own conversion selected other rows

**How it showed.** In Berlin, a day that `mapWith(v => new Date(v + "T00:00"))` had made found the row of the day before when it went back as a parameter. A start of the day gained the column's microseconds. Found by a tester (a model) of the clients.

**Cause.** The client took every `Date` from a decoder of Drizzle for the column's text read as UTC, and so added the text's microseconds and sent it back in UTC.

**Fix.** It does so only if the `Date` is that text read as UTC, to the millisecond.

**Cost.** Each such value is parsed once more.

**Test.** In `driver.test.ts`, "a Date that the application's own mapWith made is the driver's".
