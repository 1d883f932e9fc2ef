# A waiting crowd takes nothing from those who are served

Topic: Latency and load

## The problem

[An earlier run](fair-shares.md#windows-that-need-more-than-twice-the-nodes-memory) gave a node 1 GiB, 600 users of `school` who stayed, and 12,000 more who asked for ten times its bound on windows.
The 600 waited up to 3 s, their moves between screens were refused, and two were reset. We ran that again, with the node on 4 cores of its own and PostgreSQL 18 and all clients on 4 others, and found three faults.

- **The crowd took the room that a user freed.** A move closes one screen and opens another, and both newcomers and others were let in up to 63/64 of the bound.
- **Refusing took over a core.** Each refusal costs about 100 µs to read, bind and answer, and about 35,000 subscriptions came back every 2 s.
- **A user of over a 256th of the bound was in danger at each commit.** That is 1 MiB there, which a teacher has. Once the node was past its bound, any growth had the user's windows computed afresh, and could end the largest.
  The client then sends it again, and `bench` counts its result as a reset. The crowd keeps the node within 4 MiB of its bound, and the bound itself falls as connections take memory.

**We take the third for the cause of the two resets, but did not get them again** in three runs of the old rule. One of those had one such rebuild. A test shows the rebuilds.

## What we changed

| option | verdict |
|---|---|
| Keep a user's freed bytes for it for a while | Not built. It needs a timer for each user, and the next screen may be larger. |
| **Newcomers stop at 15/16 of the bound** | Others, and resumes, go on to 63/64. So a node takes 5% fewer new users. |
| End no live query before 9/8 of the bound | Not built. One large user could then take all of that. |
| **End one only if its user has grown by an eighth since its last start** | All users together can still grow by only an eighth, and the rule at 5/4 stands. |
| Clients back off by themselves | Released ones would not, and a lone refusal should be retried soon. |
| **The node keeps all retries 1 ms apart, within 2 to 10 s** | A crowd learns of free room up to 8 s later. |

**Our first version made starts dearer.** A contest's rival runs in a set of its own, so it counted as a newcomer and was refused. Starts then kept a poor first plan, and took 1.1 cores.
The old rule did the same within the last 64th. A rival is now never refused before its work.

## Results

Runs of 60 to 75 s, of which the crowd was there for about 45. The figures are the 600's, and the audits found none of their results wrong. No run had a reset.

| memory | | refusals | p99, ms | longest, s | the node's cores |
|---|---|--:|--:|--:|--:|
| 1 GiB | before, two runs | 5,600 and 4,893 | 286 and 652 | 2.8 and 1.3 | 2.4 and 2.3 |
| | after | 477 | 317 | 1.6 | 1.7 |
| 720 MiB | before | 3,329 | 1,320 | 26 | 2.6 |
| | after | 706 | 735 | 17 | 3.3 |

The changes were not measured apart. With 1 GiB, most seconds had a p99 of about 10 ms, and the worst came as the crowd arrived and left.

## What is left

**With 720 MiB the node still thrashes.** Its tables no longer fit, it collects nearly three times a second, and that takes a third of its CPU or more. It recovers when the crowd leaves.
Each waiting connection takes memory that no bound refuses. We did not trace the delays of 17 and 26 s.
