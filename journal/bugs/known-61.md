# A slow shutdown needs `fanlight follow`

**Found by** the author of [the rule for two servers](two-servers.md).

**Cause.** The reader listened for the sender's last word for 10 s.

**Fix, cost and tests** are those of [a switchover with no stream](record-switchover-after-migration.md), which needs no last word. A slow shutdown itself was not run.
