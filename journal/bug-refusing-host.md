# A listed host that refused the login hid the primary after it

**How it showed.** Nodes followed the second host of `--db`. The first was installed afresh, and answered `28P01` or `3D000`. The reader did not start again after a stop, no other node could take over, and a commit was not delivered in 30 s. Found by a tester (a model) of the operator's tools.

**Cause.** The driver, like libpq, tries no further host after such an answer, or after `42501`.

**Fix.** Once a node knows which host the cluster follows, any other host that refuses counts as one that is down, and [the rules for timelines](bug-two-servers.md) decide as ever.
The followed host's refusal still ends the login, and makes the node change to its other password. A node with two passwords and no stream first tries the other at the refusing host, and changes to it if a primary answers that is no former one.

**Cost.** Each login is first refused at that host, twice with `sslmode=prefer` if it has TLS, and its log shows that. A second password doubles this.
A node that missed a failover and lacks the promoted server's password stays with a former primary that still runs, until a peer tells it. That was already so if the former primary was listed first.

**Open.** A node with an empty disk still stops at its first login, with the refusal. It knows no timeline, so the refusing host could be the promoted server and the next a former primary.
Taking the next host if other nodes use it was considered and not built: a node that was cut off can be using a former primary too.

**Tests.** `TestALoginPassesOverAHostThatRefusesIt`, whose part about a new node is expected to fail, and `TestARefusalLeadsNoNodeToAFormerPrimary`, in `internal/follow/source`.
