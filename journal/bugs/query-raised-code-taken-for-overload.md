# A function's own 53000 left a subscriber without an answer

A tester of queries and functions found it. The client tried again for ever.

**Cause.** `IsRefusal` went by the code.

**Fix.** It asks `sqlerr.IsOwn`, as do the tests for a passed limit. See [query-handler-misses-raised-class](query-handler-misses-raised-class.md).

**Test.** `TestARaisedCodeIsNoRefusal`.
