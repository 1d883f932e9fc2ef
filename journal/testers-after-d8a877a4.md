# What new testers found in the work after d8a877a4, and in its fixes

Topic: Testing and measuring

All testers are models. Each had the promises and the known bugs, and not our view of what is safe.

| Part | Code | Minutes | Finds |
|---|---|---|---|
| The core, the recorder and the stand-in | a532462a | 61 | 5: two leaks, a position that went back, a hang and a wrong status |
| The Go client, the bindings, TLS and slow links | a532462a | 58 | 18: three leaks, a loss, five wrong answers and nine others |
| Backups, restores and upgrades | a532462a | 58 | 7: three leaks, two losses on devices, a wrong answer and one other |

Their bugs are named `core-`, `link-` and `ops-`. Two more testers then read the fixes and tried to break them. Their bugs are named `core2-` and `edge2-`.

## What we learned

- **The finds were where nobody had tried from outside.** The bindings had eleven, and had only been tested through the project's own scenario.
- **A zero must not mean something.** Three leaks came from one field that 0.3.0 does not write, and whose zero read as the oldest release.
- **A fix that is carried to a second client needs all of its rule.** Kotlin got TypeScript's repeat of confirmed writes without its limit of a day, and without the order that one thread gives for free. Both were new wrong answers, and a second tester had them within 15 minutes.
- **"Accepted as a cost" hid a loss.** A changed digest left saved writes held after an upgrade. Its author had written that down, and not seen that it broke the rule on stored data.

## The recorder, at a532462a

All runs had `-clients 12 -light 40 -rate 100` on five shared cores, and three nodes unless noted. T is `FANLIGHT_MAX_TABLES_MIB=1`. The last four had only some of the faults.

| Seed | Flags | Violations |
|---|---|---|
| 147999924 | `-owner -standby listed`, T. Starved, and ended early. | D7x 16, G1-slow 2, P4 1, U3x 77 |
| 311931439 | `-stand-in -zones`, five nodes. Starved, and ended early. | G1-slow 1, P4 2 |
| 490141697 | `-owner -standby listed`, T, all 64 faults | **P1 1**, D2-roles-again 298, D2a 523, D2b 28, D2g 33, D7 76, D7x 67, F1h 1, G1-slow 2, P8 5, S3x 4, U3x 519 |
| 670400669 | `-zones -herd 1100`, PostgreSQL 17 | D2b 24, D2d 1, D2g 23, D2n 9, D7 21, D7x 5, P5 24, S3x 2, U3x 256 |
| 197908855 | `-stand-in -restless` | none |
| 1057285323 | `-standby listed`, T | D2a 280, D2b 68, D7 45, D7x 91, U3x 144 |
| 292918885 | `-owner -standby one`, PostgreSQL 17 | D2a 221, U3x 36 |

P1 is [the stream's position](bugs/core-stream-position-goes-back.md). The others were matched to listed bugs by their messages, and not traced one by one. No row was wrong. **The recorder has not run on the fixes.**

## Their leads

- The stand-in permits `ALTER TYPE` with pending deferred checks, or under a generated column.
- One client needed 99 s to recover after all nodes were killed, on starved cores.
- A suspended node whose monotonic clock stops may pass for fresh.
- At 64 kbit/s, TypeScript keeps dropping a download, which nearly doubles its time.
- Late accepts may put a token's refresh off past its expiry.
- Under a reader of 0.2.0, queries that should get `0A000` hang on new nodes.
- One cluster of sixteen did not start after a restore, untraced.
- Not tried: packet loss, Chromium over TLS, Kotlin behind proxies or across releases, recovery from an archive of the log, and the witness on PostgreSQL 16.

## The testers of the fixes

Each had about 35 minutes of running time, so no heading got the 30 that it should have: the columns, the fence and the windows had about 11 each, and revocations and the clients 17 each.
They found 19 bugs, of which about 13 were made by the fixes. All but one rollback of the chart are mended. **The fixes to memory and load, and the fixes of these finds, have had no new tester.** Their leads:

- Five resets for `schema` with no DDL but `TRUNCATE`, on PostgreSQL 15 and saturated cores, mostly after a stalled sender and a killed reader.
- Twice a cluster did not start on busy cores, and no log was kept.
- `SELECT unnest.fn FROM unnest(…)` in a definer's function was newly refused: [mended](bugs/unaliased-function-hides-call.md).
- A left-out column's `DEFAULT` and its partitions' bounds reached the nodes' disks: [mended](bugs/left-out-default-reaches-disks.md).
- With 1,500 tenants whose functions lack a `search_path`, a migration held updates for 8 to 11 s, against 4 to 8. That is one noisy run.
- 400 revocations at once on three shared cores made bystanders stale, which d8a877a4 did not. A hundred did not. In a later trial with 600 users, 400 marked nobody in three runs, and 2,000 marked nearly all for a second in one of two. Each command shakes hands with every peer and polls the member, and nothing bounds how many are at work.
- A node of d8a877a4 ignores a revocation whose claim is a JSON pointer.
- `applyOnce` throws on an escaped literal of 20 MB. An outbox client that nothing uses does not send a lost write again.

## The second testers

| Part | Code | Minutes | Finds |
|---|---|---|---|
| The core under overload, with the recorder | ae445cf7 | 52 | 1 needless reset |
| The outbox across failovers | ae445cf7 | 30 | 5: three losses, a wrong order and a hang |
| Revocations, and what is left out | ae445cf7 | 48 | 8: four of revocations, and four of data that must not be held |
| The fixes of SQL and the fence | up to 6cdd0356 | 11 and 17 | 6, all of SQL, of which three came from fixes |
| The other fixes | up to 4c75e48c | about 26 | 8, all in the fixes |

Their bugs are named `load-`, `device-`, `keeper-`, `query-` and `again-`. The chart was only read.

- **A tester who could only read found the worst bug of the fixes.** A user who came due amid a visit was never queued again. Its author had run the engine's tests, and not the fault tests, which showed it at once.
- **"The last answers for all" was a proof with a hole.** Two of the eight finds were in one fix of the outbox, whose author had seen the case and called it narrow.
- **No reset was missed** in over 1,000 rounds of changes that were made and undone, amid kills, takeovers and 36 switchovers.

The recorder ran on ae445cf7, with the same load as above. No row was wrong. [The trail's](the-trail.md) author ran it once more on that fix, with no standby.

| Seed | Flags | Violations |
|---|---|---|
| 427982325 | `-zones -owner -standby listed`, T. Starved, and ended early. | D2-roles-again 1,727, D2a 2,876, D2b 55, D2n 133, D7 29, F4x 12, G1-slow 3, P4 1, P5 141, U3x 293 |
| 457753030 | `-nodes 4 -standby one`, T, all 64 faults | D2a 3,289, D2b 44, D2g 36, D2n 125, D7 36, D7x 57, F1h 1, P5 1,289, U3x 334 |
| 82592066 | `-stand-in -zones` | F1h 1 |
| 384828 | `-owner`, T, 16 faults | D2a 24, U3x 72 |

Their leads, which nobody has repeated:

- Starved nodes of 170 MiB twice left subscriptions without a current result, a minute after the writes. Starved nodes also held nine connections with no partition.
- Two migrations of columns, 0.3 s apart, had a table copied while nodes were up.
- Unread columns reach the disks for up to 15 minutes if nodes of 0.3.0 are replaced, and not upgraded.
- `setup --leave-out` of a column stops a running cluster of 0.3.0, and says that the database is ready.
- By reading, `adopt()` or a second tab may still let a later write answer for a lost one. A write that is due again leaves the outbox with no word after a day.
- `p.fn` for a function of a parameter gives `42703`, where PostgreSQL answers.
- Not run: the fixes for distant readers, the count of WAL senders, and moves under overload.

### The recorder on all these fixes

These runs of ac5076b2 each had only some of the faults, so their counts do not compare with those above. No row was wrong, and each violation is of a listed kind.

| Seed | Flags | Faults | Violations |
|---|---|--:|---|
| 96443106 | `-nodes 3 -herd 0 -owner -standby listed`, T | 25 | D2b 26, U3x 48 |
| 212861542 | `-nodes 4` | 22 | D2b 30, U3x 81 |
| 368504957 | `-stand-in -zones` | 29 | F1h 1 |

`bug-record-column-after-takeover` once reported that its cluster did not start, on busy cores, and kept no log.
