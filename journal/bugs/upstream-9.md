# A node served another database than its `--db`

**Showed.** A node for a restored dump served the original's rows as live. So did nodes that were given a new server's URL one at a time, while the old server still ran.

**Cause.** The dump carries the lease, and nothing that peers exchanged said which database they follow.

**Fix.** Each process asks its own `--db` for the database's identity, and ignores peers that found another. This is the same fault as [user-1](user-1.md), which has the details.

**Cost.** A node must reach the database once at its start.

**Test.** `TestANodeOnACopyStaysOutOfTheOriginalsCluster`.
