# A table with a generated column was never copied again

**How it showed.** After its index's function got a less trusted owner, each copy of the table gave up as raced.

**Cause.** Whether the log carries the column had changed, and nothing described the table again.

**Fix.** Each look that finds a change describes the tables that have both a stored generated column and an expression in an index or in statistics.

**Cost.** Those tables are described more often.

**Test.** `TestDescriptionsFollowWhatTheyDependOn`.
