# A JSON pointer into an array found no claim

**How it showed.** Under `--setting app.tenant=/groups/0`, a token with `"groups": ["acme"]` got the rows of the database's default tenant. Found by a tester (a model) of the clients.

**Cause.** Each step of the pointer was looked up only in objects.

**Fix.** In an array, a step is an index as RFC 6901 writes one. It costs nothing.

**Test.** `TestAMappingPointsIntoArrays` in `internal/sql/planner`.
