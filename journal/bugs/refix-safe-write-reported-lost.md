# A wait failed for a write that the new primary had

**Found by** a tester (a model) of the clients' fixes.

**How it showed.** The database's address moved while the former primary ran. A client that had once been stale gave `08007` within 15 ms, for a write that the new primary had.

**Cause.** [The 2 s of grace](clients-quick-failover-keeps-guess.md) applied only to a client that had never been interrupted.

**Fix.** An interruption replaces them only if it came after the call.

**Cost.** A wait that starts after a failover takes 2 to 3 s to fail.

**Test.** "an earlier outage does not…" in `clients/js/test/origin.test.ts`, which failed without the fix. The Go client has the same rule, and no test of this case.
