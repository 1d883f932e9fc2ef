# Open files in a storm

Topic: The cluster

**Problem.** After [a zone's loss at the peak](where-the-time-goes.md#on-many-machines), the 14 other nodes needed 17,900 of their 19,000 files each. A waiting client dials again after 1, 3 and 7 s, and keeps its earlier dials, since any may be next.
So old dials took the rest, and nodes closed 154,975 new ones. That is the wrong way round, since [a long queue serves the newest first](storms.md#the-node). To make room, nodes also closed the spare links of the very users who were about to sign in on them.

**Choice.** A dial that has not begun its handshake has its file on loan for 1.5 s. A full node closes the oldest of those first, and then the spares of healthy peers. While all such dials are younger, the next waits, and the rest wait in the kernel's queue, which takes no file.
A node turns a client away only if 99% of its files are in other use.

| option | verdict |
|---|---|
| Clients keep at most two dials | Not built. At the peak that is still 94,000 for 91,000 files, and released clients would not. |
| A fixed bound on waiting dials | Not built. Each closed dial costs its client a new key and the node five packets, so it pays only once files are short. |
| No loan, and only the kernel's queue | Not built. Sockets that never send a byte would hold all files for 10 s. |

## Measured

Two of six nodes were killed under [the load of another trial](shares-by-spare-cores.md#on-one-machine). Files were limited so that the other four needed 94% of theirs, as at the peak.

| three runs each | before | after |
|---|---|---|
| new dials turned away | 2,354; 3,079; 2,459 | 23; 0; 0 |
| old dials closed | | 3,365; 1,598; 1,914 |
| the lost users' p99, s | 6.3; 8.3; 5.9 | 4.9; 6.2; 5.6 |
| the others' p99, ms | 190; 310; 236 | 287; 349; 377 |

**This does not show a shorter wait.** One killed node had shed users by then, so about 9,000 were lost in place of 11,000.
We had blamed files for the peak's 30 s. But each survivor there had 5,400 users to take at about 2.9 ms each, with 0.3 to 1.3 cores to spare, which alone is about 20 s.
[At the peak again](where-the-time-goes.md#its-faults), the p99 was still 27 to 30 s. The nodes with idle cores were then full of users who had signed in.
