# edge-16: some tokens that must be refused were accepted, and a failed start printed passwords

**How it showed.** A token passed with a `crit` header, with a key marked for encryption, and with an `nbf` of 2^63. A failed start printed the password of `--jwks-url`, and that of a `--db` which did not parse.

**Cause.** Nothing read `crit`, `use` or `key_ops`. A huge time overflowed into the past. The libraries' errors quote their input, with a guess at what is secret.

**Fix.** Those tokens are refused, and times are clamped, so that a huge `exp` is good too. Errors name only the key set's host, and never quote a database's URL.

**Cost.** Nothing.

**Test.** `auth`'s `TestACriticalHeaderIsRefused`, `TestOnlyKeysForSignaturesVerify`, `TestHugeTimesAreFarOff` and `TestAFailedFetchShowsNoSecret`, and the command's `TestALoginThatDoesNotParseIsNotPrinted`.
