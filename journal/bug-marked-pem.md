# A byte order mark spoilt certificates, keys and key sets

**How it showed.** With a mark before `--tls-cert` or `--tls-key`, a node did not start. `--ca` found no certificate, and a JWKS was "not a key set". Found by a tester (a model) of the clients.

**Cause.** Only queries and workloads were read with the mark in mind.

**Fix.** All of them go through `internal/base/textfile`. In PEM, the marks of joined files are dropped too. It costs nothing.

**Tests.** `TestPEMReadsHoweverItWasSaved` in that package, and `TestAKeySetMayStartWithAByteOrderMark` in `internal/serve/auth`.

**Open.** A second tester (a model) found that `sslrootcert`, `sslcert` and `sslkey` in the database's URL still take no mark, though `psql` does. The driver reads those files itself while it parses the URL, and has no hook for that. The command stops at once with an error. No fix was built. `source`'s `TestTheDatabasesCertificateMayStartWithAByteOrderMark` is expected to fail.
