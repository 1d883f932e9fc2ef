# A byte order mark spoilt certificates, keys and key sets

**How it showed.** With a mark before `--tls-cert` or `--tls-key`, a node did not start. `--ca` found no certificate, and a JWKS was "not a key set". Found by a tester (a model) of the clients.
A second tester (a model) found the same for `sslrootcert`, `sslcert` and `sslkey` in the database's URL, which `psql` takes.

**Cause.** Only queries and workloads were read with the mark in mind. The database's driver reads its files itself, and has no hook for that.

**Fix.** All of them go through `internal/base/textfile`. In PEM, the marks of joined files are dropped too. `internal/base/dburl` finds the database's files where the driver would, withholds their names from it, and loads them.

**Cost.** None in speed. A node whose `--db` is keywords and values, which the docs do not offer, still leaves the files to the driver.

**Tests.** `TestPEMReadsHoweverItWasSaved` in `textfile`, `TestAKeySetMayStartWithAByteOrderMark` in `internal/serve/auth`, `TestLoginsGoAsWithLibpq` in `dburl`, and `TestTheDatabasesCertificateMayStartWithAByteOrderMark` in `internal/follow/source`.
