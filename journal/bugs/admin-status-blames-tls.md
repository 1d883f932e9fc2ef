# `status` blamed TLS for a server that was shutting down

**How it showed.** A tester (a model) of the operator's tools found it. The server had no TLS, and the URL no `sslmode`. `status` said "server refused TLS connection".

**Cause.** The driver joins the errors of its attempts, and the node reported the first, which is the one with TLS.

**Fix.** It reports the server's own error, or else the last attempt's.

**Test.** `TestTroubleIsWhatTheServerSaid`.
