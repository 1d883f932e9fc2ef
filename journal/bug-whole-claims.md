# Computing with the whole claims makes each refresh a reset (open)

**How it showed.** Under policies with `auth.jwt() @> jsonb_build_object('org', org)`, `auth.jwt() <> '{}'` or `jsonb_typeof(auth.jwt())`, a token that differed only in `exp` gave the reset `claims`. The rows were right. Found by a tester (a model) of the clients, among 51 forms.

**Cause.** The planner knows which claims are read only where an operator names them with constants. Any other use may read the token's times.

**Why it is open.** No fix was tried. Each form needs its own proof that the times cannot matter, and a wrong proof would leak rows, where this only costs steps.

**Test.** `planner`'s `TestTheseReadNoTimeOfTheToken` is expected to fail.
