# A quoted value that equals a literal of a `ROLLUP` key can give other rows (open)

**Found by** a tester of the fixes (a model).

**How it shows.** A function runs `EXECUTE` with `%L`, and names a `ROLLUP` key by its alias or gives it a number. If the value equals that key's literal, the rows differ from PostgreSQL's.

**Cause,** as that tester read it. PostgreSQL matches the two expressions once the value is in the text. [The test for that](core2-execute-with-rollup.md) in `bind/quotedvalue.go` does not follow an alias.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs rollup-alias-meets-quoted-value` is expected to fail.
