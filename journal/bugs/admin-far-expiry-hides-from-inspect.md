# A far expiry hid a node's connections from `inspect`

**Found by** a tester of the operator's tools (a model).

**How it showed.** While a token with an `exp` in milliseconds was connected, `inspect` got an empty answer from its node.

**Cause.** A time after the year 9999 has no JSON, and the error was dropped after the status had been sent.

**Fix.** Such an expiry is left out, and the admin address encodes an answer before it sends the status. There is no cost.

**Test.** `TestOneUsersTroubleShowsInInspectAndInSpans`.
