# Shares that follow spare cores

Topic: The cluster

**Problem.** [At the peak](where-the-time-goes.md), five nodes of 20 had no core to spare and held 98% of the tail. One was the reader, and the others were on busy hosts. Each kept a twentieth of the users.
A node shed users only once it was 2 s late, which is when results turn stale and it refuses newcomers.

**Choice.** Each node measures its spare cores once a second, and tells its peers. One that has fewer than the mean, and under 34%, cuts its own share, and its clients move by advice while they are still live.

## The rules

[Grants](grants.md) have since changed most of these figures.

- **Spare** is the idle time of the cores that the process may run on, less the part that the host would withhold, within its quota and `GOMAXPROCS`. Its own use alone would miss a neighbour, and the network's core.
- **A cut** needs 10 of 12 seconds to be short by 6% of the cores. It assumes that clients cost all that is in use, so it falls short, and another step follows.
- **A sinking node** needs only three seconds: no spare core, and further behind at each. It keeps three quarters of what it showed that it can carry.
- **A raise** needs a surplus of 4%, and 30 s since the cut. That wait doubles, up to 10 minutes, whenever a cut follows a raise.
- A node whose own use is under a tenth cuts nothing.
- It asks for nobody during a gentle collection, or with 95% of its files in use. Nor does it from a fifth over the mean, unless it has 40% to spare.

| option | verdict |
|---|---|
| A fixed smaller share for the reader | Not built. Each takeover would move thousands, also in an idle cluster, and it does nothing for a slow host. The reader's work shows in the measure anyway. |
| Shares in proportion to clients for each busy core | Not built. An empty node would have no share, and nodes on one machine would keep whatever they had. |
| Staggering collections across nodes | Not built. A node's users feel only its own cycle, so their order changes nothing. |
| Shedding ahead of a collection | Not built. To free its 0.6 cores, 3,700 users must go and come back, at about 3 ms each time. That is 22 core-seconds for a cycle of 2. |
| Admitting newcomers to an overloaded node, and advising them at once | Not built. It would end the refusals only in name: each would cost the late node a resume, and its user more time. |

The last visit's 1,362 refusals fit 25 reconnects a second on a node, over nine overloads of some seconds. So we kept the refusal, and aimed at the overload.

## What the model found

`weight_test.go` gives the real balancer the peak's costs, with collections, large transactions and a load that wavers by 5%.

- **Our first rule oscillated.** It took the median of 7 seconds, and cut after any three starved ones. With no weak node at all, 20 nodes moved 38,327 clients in two minutes. A gentle cycle fills three of the seven, and Go's starves a node for three.
  Now none moves. Only a node that is short of cores falls further behind in each second: one that has just collected is catching up.
- With 0.6 cores of work for the reader, 800 to 2,800 clients move, and then none. It ends within 0.1 to 0.35 cores of the others.
- A node that loses two of its four cores at once is 1.4 to 1.7 s late at worst, so only just not stale. With a quarter for each cut it was 2.3 to 4.1.
- A neighbour that takes a core for 30 s in every 100 moves 26,499 clients in the first 20 minutes, and 7,849 in the next.

## On one machine

Six nodes of two cores each served 36,000 users over TLS at 6,000 transactions/s, on PostgreSQL 15. For 40 s, a busy loop left one node only 60% of what it had been using. The builds took turns, and no audited result was wrong.

| three runs each | equal shares | by spare cores |
|---|---|---|
| its 6,000 users, after 40 s | 4,791; 4,971; 5,302 | 1,991; 1,745; 2,513 |
| the median second's p99, from 15 s after the loss, ms | 262; 475; 360 | 29; 55; 35 |
| the worst second's p99, ms | 3,932; 3,146; 3,146 | 3,801; 3,015; 3,670 |
| stale marks; refusals | 30,064; 129. 28,295; 144. 19,914; 35 | 14,738; 41. 17,676; 35. 15,393; 50 |

The seconds are every other one, and the stale marks include those of [a storm](files-in-a-storm.md) that followed.
**So sudden a loss still overloads the node,** since it is 2 s late before three seconds are measured. What changed is that it then recovers. With equal shares it stopped shedding as soon as it was under 0.5 s, and stayed at its limit.

The runs also showed that an overloaded node's advice mostly failed: 6,361 were advised, and about 1,150 left. A client that is still live goes only to a node that asks for clients, and none did. Now all calm ones do. That came after these runs.

## At the peak

[On busy shared hosts](where-the-time-goes.md#the-fifth-visit), **the first run made new overloads.** Five of its eight were on healthy hosts, in a collection. Three of those nodes had been filled to about 18,000 users, and two were taking 250 to 500 a second.
The database was then also catching up, at up to 23,000 transactions/s. Our model had missed that a cycle costs by the users, and that idle time hardly does: a busier node writes larger batches, so 1.2 cores stayed idle at 18,000.

So a node now takes nobody while it collects, and goes far past the mean only with ample cores. The next run had two overloads, both on hosts that had taken about two cores. The median node's p99 at the socket went from 446 to 206 ms, and the 90% mark from 2,521 to 288.
Those are single runs, and nodes lost 0.45 cores to their hosts in the first and 0.31 in the second. Some still reached 17,900 users, since they had 40% to spare.

**Shares did not come to rest.** Nodes advised 167,148 moves in those 5 minutes. Much of that follows the hosts, but nodes on quiet hosts cut their shares too, by up to a third. We suspect long collections, and did not trace it.

## Limits

One user with a very costly query makes its node shed others, down to 15% of a share, until that user moves too. A build with Go's own collector does not know when it collects. Two nodes on the same cores see the same spare, and neither cuts.
