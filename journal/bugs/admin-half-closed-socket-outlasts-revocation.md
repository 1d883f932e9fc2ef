# Rows left a half-closed socket after a revocation

**How it showed.** A tester (a model) of the operator's tools found it. A slow caller of `POST /query` closed its sending half, and read 1.9 MiB of rows from 2 s after `revoke`.

**Cause.** At the end of input the node closed the socket and forgot it, while the kernel still held megabytes.

**Fix.** The connection stays known while its output lags and moves. Any socket that is closed with lagging output is reset.

**Cost.** Such a connection keeps its file for up to the stall limit.

**Test.** `TestARevocationDropsTheOutputThatWaits`.
