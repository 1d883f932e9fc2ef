# Nodes mixed up two servers that take writes

**How it showed.** A tester (a model) of the operator's tools listed two hosts, failed over to the second, and started the first again. At the next rewrite of a
table, a user got a row that had been taken from her on the second. The whole cluster then went back to the first. When one name moved between two live servers, a
reader with sessions on both never opened its stream.

Testers (models) of the fixes found more. A follower that had made no login during a failover went back to a former primary. So did any node while the promoted server was down,
if it or the former primary had restarted. So did one that found the promoted server full, and it stayed. And a node that started during a drill left the live primary for the promoted standby, as did the whole cluster if that node found the primary full, or the reader
and its standby had died, or the reader alone lost its link to the primary. A node also took the first of two standbys that had been promoted to the same number.

**Cause.** Nothing compared a pooled session's server with the stream's, and each login took the first host that was no standby. The first fixes kept the latest
timeline in memory only, took a restart of the former primary for a restore, and always preferred the later timeline. A reader that was cut off waited a second, which is less than a takeover.

While a copy or a stream runs, a session on another server than the replication connection's is closed, and a login there ends the stream. That part of the first fix stands.

## What failed: ranking the servers

Release 0.2.0 ranked writable servers by timeline, by whether nodes were using them, by the heartbeat in the control row, and by five timers. Each round of testing added a case, and four stayed open:

- A node with an empty disk and no peer followed a former primary while the promoted server was down.
- Nodes that lost the primary for over 5 s followed a standby that was promoted for a drill.
- A node that missed an [upgrade](upgrade-old-server.md) and started alone followed the old server.
- A listed copy with nodes of its own drew the cluster at a restart of the primary.

Each has a twin that looks the same to the node and calls for the opposite answer. We wrote that no fix was possible. That showed only that no guess is right: a node can also decline to guess.

## Fix: follow only on proof

`internal/follow/source/choice` is a pure function from the record and each host's answer to a server and the next record. `docs/operations/cluster.md` has the rule. `source/hosts` asks the hosts, and points each login at the chosen one alone.
The ranking (`beats`, `succeeds`, `mayReadElsewhere`, `awaitFull`), its timers and its queries on the control row are gone. Choices within the rule:

| Question | Choice | Why |
|---|---|---|
| Two hosts took writes, and one is silent now | Stay stale. The record keeps the rival, and peers get it. | Otherwise a node that cannot reach the promoted server takes the lease and serves the former primary, and so does every node when that server restarts. |
| What counts as a standby? | One of the same system and no later timeline. It must be receiving a log, unless the writer is later than the record and the standby has reached the writer's timeline. | A server that restarts in recovery would otherwise vouch for a former primary or a drill. |
| Who is a proven former primary? | Only servers that the operator's word ruled out, by host, system and timeline. | A switchover may have been a drill during a restart. The first design ruled out every lower timeline, but a lagging standby that is promoted next can get a lower number. |
| For how long? | A drill or a trial until it restarts, and an earlier timeline or a system that was left for good. | The next real promotion gives a drill's number again. |
| Which of two records is later? | A counter, which `fanlight follow` raises to the clock's reading. | With a counter alone, a command at a node with an empty disk loses to a peer that returns. With clocks alone, a node that missed the command overrules it. |
| May the switch go back to an earlier timeline, or to another system? | No. | No promotion does that, so it is the fence that failed. |

**The orderly end.** At a clean shutdown the sender ends with `CommandComplete`, once its last position is acknowledged. The server ends all other sessions first, which can end the stream before that arrives.
So a stream that ends asks whether its server is shutting down, and if so reads on and acknowledges for up to 10 s. The fork comes from `TIMELINE_HISTORY`, since SQL needs the right to read files for it.

**What the simulation found.** It has crashes, clean stops, drills, real promotions, copies, cut links and lost disks, and knows which server the application uses. No node may follow another while it can reach that one.

- A node that saw a clean shutdown, and then reaches neither the restarted primary nor a peer, takes a later drill for a switchover. A bound on how far past the end the fork may lie would narrow that, but a shutdown with archiving skips to the next segment, so it would be a guess again. The guide says to take a drill's host out of `--db`.
- With `--db-fenced`, a replaced server that takes writes again can be followed while the named one is down. That breaks what the switch declares, which is why it is off.

With those two excused, and a replaced server whose successor the node cannot reach, 100,000 seeds of 300 steps pass.

**Cost.**

- After a crash, a failover between listed hosts waits for `fanlight follow`, unless `--db-fenced` is given. So does a first start while a listed host is down.
- A drill on a listed host makes results stale. The reader finds a second writer within about 10 s, and serves its own server until then.
- A node logs in at every host before its first login, after a failed one, and after 10 s without any. That takes 2 s if a host is silent. The reader logs in at its own host once more when a stream ends.
- The `timeline` file has new optional fields, and `left` is ignored, since it came from a guess. Statuses have the record in a new field. No format's number rose: see below.

**Measured** once, with three nodes and both servers of PostgreSQL 18 on three cores, small tables and two busy writers. Six switchovers back and forth needed no command, and a subscriber had the new server's rows 1.3 to 1.6 s after each promotion. After a crash it had them 2.6 s after `fanlight follow`. Both include the new copy of the tables.

## What a second tester broke

A model that had not written the fix ran three nodes against two or three servers of PostgreSQL 18, once for each order of events.

| Case | Outcome | Fix |
|---|---|---|
| In a drill that the operator had ruled out, the primary restarted in recovery, as some failover tools start it. | It counted as the drill's standby, and all nodes showed the drill's rows as live. | A standby that gets no log must have reached the writer's timeline. A demoted primary that cannot stream now needs the command. |
| The second writer took 2.6 s for a login. | The command stopped asking after 2 s and the reader's check after 4. So each `fanlight follow` gave 4 s of live results. | The command waits for recorded rivals too, up to 4 s. |
| One node still ran 0.2.0, and the primary restarted in a ruled-out drill. | That node guessed the drill and became its reader. The two upgraded nodes took its word, and showed the drill's rows. | They take no record from such a peer, and ignore it while it follows another listed server. |
| The same node was then upgraded. | Its stored guess had the command's epoch and a later timeline, so it replaced the record. | It is told an epoch that is one lower. |

"Release 0.2.0 ignores the new fields" was also wrong. Statuses use gob, which sends the embedded `Branch` as one field, so 0.2.0 read a later epoch with no timeline. Statuses now have a flat copy for it.

Raising the peer protocol's number was the other way. It would end rolling upgrades for every cluster, also those with one address, and a 0.2.0 node would still guess for its own clients. So the number stays, and the changelog says that the rule holds once all nodes are upgraded. An older node that reads the new file only guesses again.

These stay stale and print the command, which is safe:

- A switchover whose shutdown takes over 10 s to reach the sender.
- A former primary that returns, if the command went to a lone node with an empty disk while that server was down.

Switching back and forth beside a silent third host, a switchover after a bulk commit, restarts of nodes between the steps, directories of 0.2.0, and a single address all held.

The rewrite of the tests had lost some checks, which are back. A server that is no standby must keep its slots: the test had begun to spare that slot by name. The others cover a promoted server that is full, two with one number, a restored host, a peer's old news, and a reader that vouches for a replaced server.

**Tests.** `TestChoose` and `TestSimulation` in `source/choice`, `source/timeline_test.go` on real servers, and `e2e/host/failover_test.go` with whole nodes.
The tests of the ranking went with it. `source/silent_test.go` now gives its two servers as two addresses of one name, since logins no longer try listed hosts in turn.

## A drill during a restart

The rule takes it for a switchover, and nothing can show otherwise until the primary is back. But the reader then learnt that only at its next look, up to 10 s later.
It now asks each second after the hosts that were down at its last look. Looking at all hosts that often would have cost each healthy standby ten times the logins.

With three nodes on two cores, a subscriber was stale 2.3 to 2.4 s after the primary was back, where it took 9.8 to 10.5 s (three alternating runs). The test is `TestTheReaderOfADrillNoticesThatThePrimaryIsBack`.
