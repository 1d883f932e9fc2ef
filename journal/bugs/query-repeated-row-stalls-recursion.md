# A recursion escaped the limit on time

A tester of queries and functions found it. A row that was met at 9,900 depths took minutes.

**Cause.** Each change went through all sightings of its row.

**Fix.** A row is settled once for each depth, from the sightings of that depth and the next one.

**Test.** `TestSettlingARowLooksOnlyAtItsDepthAndTheNext`.
