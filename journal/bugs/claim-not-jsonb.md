# One claim that jsonb cannot hold hid all the others

**How it showed.** A signed token with `"name": "Ann\u0000"` and `"tenant": "acme"` got the rows of the database's default tenant. A policy that keeps secrets from `request.jwt.claim.guest` let a guest see them. `1e999999` in any claim did the same. Found by a tester (a model) of the clients.

**Cause.** The node accepts what Go reads as JSON, which is more than `jsonb` holds. A setting's claim is read through `jsonb`, and was taken as missing when that failed.

**Fix.** Such a token is refused with `28000`. PostgreSQL cannot read it in `auth.jwt()` either.

**Cost.** The claims are parsed once more at each sign-in, which was not timed. Such a token no longer works for queries that read no claim.

**Test.** `TestWhichTokensAreGood` in `internal/serve/auth`.
