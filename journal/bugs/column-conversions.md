# Hooks got the values of another Drizzle schema

**How it showed.** Two components had one SQL text from two definitions of a table. If a column differed in its custom type or in the mode of an array's elements, both showed the first one's values.
With `findMany`, any mode did that. A later render's object for `mapWith` went unnoticed if it had the same method. A tester (a model) found the first by reading.

**Cause.** A subscription's key had only the class of each column, which is the same for all custom types and for all arrays. That of a relational query had no conversions at all.

**Fix.** The key describes each column of both kinds of query, down to an array's elements. A `fromDriver` is treated as [a function for `mapWith`](map-with.md) is: hooks share the text, and each makes its own rows.

**Cost.** Each hook converts and holds its own rows of a query with a custom type that converts.

**Test.** In `react.test.tsx`, those with "converts by its own schema" in their names, and "a later render's object for mapWith is noticed, though its method is the same".
