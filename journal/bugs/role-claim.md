# Policies read no role in a token that names none

**How it showed.** Such a token ran as `anon`, but `auth.role()` was NULL. `USING (auth.role() = 'anon')` gave no rows, and a helper with `IF auth.role() = 'anon' THEN RETURN false` let a members-only row through. Found by a tester (a model) of the clients.

**Cause.** PostgREST writes the role that it chose into the claims. The verifier did not.

**Fix.** It does, and so does `fanlight explain`.

**Cost.** `auth.jwt()` has one more key for such a token.

**Test.** `auth`'s `TestPoliciesReadTheRoleOfATokenThatNamesNone`.
