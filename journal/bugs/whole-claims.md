# Computing with the whole claims made each refresh a reset

**How it showed.** Under policies with `auth.jwt() @> jsonb_build_object('org', org)`, `auth.jwt() <> '{}'` or `jsonb_typeof(auth.jwt())`, a token that differed only in `exp` gave the reset `claims`. The rows were right. Found by a tester (a model) of the clients, among 51 forms.

**Cause.** The planner knew which claims are read only where an operator names them with constants. Any other use may read the token's times.

**Fix.** A plan that reads no time runs on the claims without them, so each form needs its own proof that this changes nothing:

| Form | Why the times cannot matter |
|---|---|
| Containing an object that is built with constant keys | Containment looks only at those keys, so the plan takes just them from the claims. Recognising the form was not enough: beside a column, the whole claims had become an argument of the plan. |
| `jsonb_typeof` | The claims are an object either way. |
| Comparing with the empty object | A node gives every token's claims a `role`, so they are never empty. |

**What stays.** A query that prints the whole claims, or picks a key by a row's value, may really read a time, and is reset.

**Tests.** `TestReadsTokenTimes`, and `claims.sql` among the planner's answers.
