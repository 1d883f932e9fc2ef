# The peak and its faults on many machines

Topic: Testing and measuring

*The first two visits were of commit 1015f4a9, which never landed.*

## Questions that one machine cannot answer

One machine of 32 cores holds one node's share of the peak, or a few nodes at a fraction of the rate. These need the whole, and were written down before any machine was started.

1. What do a network, TLS and the relay to 19 followers add to one node's p99? The last figure, 204 ms, is from before 0.2.0.
2. What rate does PostgreSQL reach on a machine of its own, and what does the catalog fence cost when each tick is a real round trip? The peak has never run on it.
3. How long do users wait when 19 nodes take over a lost one's 12,500? On one machine, two or three nodes take them all, and share their cores with the clients.
4. Do a partition, a power cut and a slow disk cost only time under the full load? Processes on one machine share a kernel and a disk.

`slice` still misses its target, so the first answer will too. We ask now because what the other three find needs time to be fixed.

The smallest set is 20 nodes of 4 cores, 20 such machines for 250,000 TLS clients, and 8 cores each for the database and the driver.
Fewer client machines would do for the sockets, but their timers were already late with 20.

## Runs

The machines were held for 33 minutes, or 80 core-hours. The tables are [below](#the-first-visits-tables).

| run | build | seed | p50, p99, ms | audit |
|---|---|---|---|---|
| 45 s, after all signed in at once | db63b223 | 4221765233 | 57, 237 | stopped by us, to save time |
| 5 minutes | db63b223 | 151285776 | 65, 392 | 2,128,871 results, none wrong |
| 530 s with faults | 884e2c55 | 1499790424 | 71, 2,638 | 3,026,797 results, none wrong |

Nothing was reset in any of them, and PostgreSQL confirmed all 600,000 final results of the last two. In the third, the hosts withheld 64 to 448 CPU-seconds from a node,
and the second's audit shared the driver's machine for its first minutes. No run was valid: the workers' timers were 15 to 19 ms late at p99.

## Answers

**PostgreSQL held the whole 20,000 transactions/s on 8 cores.** We had guessed under half of that, and had the stand-in ready. It was not needed.

**The median is ten times that of one machine, and most of it is the network.** These are the median ages of a commit in the second run:

| sent | read | past the fence | applied, on all nodes | at the client |
|---|---|---|---|---|
| 15 ms | 19 | 33 | 50 | 65 |

Under load, TCP put the round trip from the reader to the database at 7 to 10 ms, where its least was 0.8. The fence costs about one and a half of those. The sender
made a packet for every 200 bytes, 13 million in all, each through a tunnel on a busy machine. The relay and the last hop to the client take about 15 ms each.
Even the median second had a p99 of 164 ms. So these machines cannot show 20 ms, whatever the node does.

**The collector is the bottleneck, and one machine had hidden that.** There a node has 4 whole cores, and a cycle marks for 0.4 s. Here the tunnels take one.
Of 119 cycles, the median marked for 1.7 s and the longest for 3.7, against 0.2 s once the users had left. On the slower machines most cycles made the node over 2 s late.
It then needed 5 to 9 s to catch up, on only 2.3 cores, and sent thousands of users away. Six cycles were forced right after another, which is a bug in [postponing them](collector.md).

**One lost node is cheap when 19 share its users.** A killed follower's were live in 1.9 s at p99, and a silent one's in 2.9 s. Both meet their targets at p99, which three nodes on one machine never did.
The longest waits were 2.2 and 3.2 s. The others' p99 after the kill includes three nodes that were already late.

**Storms are worse than before 0.2.0.**

| | then | now |
|---|---|---|
| 5 of 20 killed: the users' p99 | 10.8 s | 24 s, of which the TLS handshake's is 20; up to 17 attempts |
| all sign in at once | 14 s, up to 3 attempts | 23 s, up to 6; a worker ran out of files |

The earlier runs were on the stand-in and other hosts. We suspect two changes that were each tuned on one lost node: [handshakes give way to deliveries, and clients dial a second node early](losing-a-node.md).

**A short pause has a long echo.** The reader with a slowed disk handed over, and the median delivery of that second was 1.6 s late. Most nodes then had users who waited 6 to 19 s.

**A restart under load takes 15 to 24 s,** of which about half replays the log. With no load, all 20 restarted at once in 8 to 15 s, with no copy. Four nodes were also restarted in turn.
What that cost cannot be told from the collector's delays. A whole rolling restart was not run, and nor was `stretch`, since the peak does not hold.

The histogram of stages ended at 256 ms, which hid their tails. It now reaches 16 s.

## Questions for a second visit

These too were written before any machine was started. The first visit led to changes in the collector's pacing, in how a late node catches up, in storms of sign-ins and in the bound on windows.
Each was tried on one machine, against an imitation of what we had seen.

1. Are the refusals and the 385,501 stale marks gone, and what is the p99 then? Our imitation was a node on two cores beside a busy loop. It has no tunnels and no slow hosts.
2. Are storms back to what they were before 0.2.0? One machine cannot make 250,000 handshakes at once and also answer them.
3. What does a rolling restart of all 20 nodes cost under the full load? It has never been run.

The set is the same, for the same reasons. The partition, the power cut and the slow disk are not repeated, since no change was aimed at them.

## Answers of the second visit

Both runs were of 5be71398. They cost 97 core-hours. Seed 1259568254 ran for 5 minutes, with 2,006,539 results audited.
Seed 2100560492 had the faults, with 3,277,715. None was wrong, nothing was reset, and PostgreSQL confirmed all 600,000 final results of each.

1. **No.** The p99 and the stale marks are as before. We had expected the collector's fixes to move both. The worst delivery went from 7.1 to 3.8 s, but the median commit took twice as long to pass the fence. With one run on other hosts, neither can be put down to the code.
2. **Not shown.** Signing in at once took 24 s again. Losing 5 of 20 cost 6.7 s in place of 24, but at 7,700 transactions/s, so the two do not compare.
3. **Seconds, and no reset.** We stopped a node every 21 s without waiting for the last to be ready, which took up to 40 s. So two were often out at once, and the twentieth stopped after the writes had ended. The worst second had a p99 of 11 s, and the worst delivery took 32. We did not find why.

The host withheld 2,162 CPU-seconds from the driver during the second run, and 762 from the database. That is the likely cause of the low rate. The first run's audit also shared the driver for some minutes.

## The first visit's tables

The run of 5 minutes, of db63b223:

| | target | measured |
|---|---|---|
| p50, **p99**, p99.9 | 4, **20**, 70 ms | 65, **392**, 2,218 ms |
| the large update's last delivery: median and worst of 15 | 70 ms | 450 ms, 7.0 s |
| first result, p99 | 15 ms | 446 ms |
| resume, p99 | 30 ms | 214 ms |
| refusals; stale marks | none | 333; 385,501 |
| engine cores a node | | 1.29 |
| memory of the largest node | 5 GiB | 7.6 GiB |
| bytes a delivery | 100 | 96 |
| database connections | 8 | 6 |

The run is not `valid`, for the refusals and because a worker's timers were 19 ms late at p99. The clocks are known to within 2.5 ms.

- **The network sets the median.** A round trip took 2.2 ms when idle (p99 6.7), and 5 to 9 ms under load. Its tunnels take about a core of each machine.
  The hosts withheld 29 to 181 CPU-seconds from each node, and up to 443 from a client machine.
- **Garbage collection sets the tail.** With so little to spare, a slow machine falls seconds behind in a cycle, and sends users to other nodes.

This is one run of 9 minutes on the same machines, of commit 884e2c55, with one fault of each kind. Where several nodes failed, a row has the worst of them.

| fault | target for its users | their wait: p50, p99 | the others' p99, with a target of 100 ms |
|---|---|---|---|
| a follower is killed | 2 s | 0.8, 1.9 s | 1.1 s |
| a follower goes silent | 4 s | 1.8, 2.9 s | 150 ms |
| a follower loses power | | 1.8, 3.6 s | 275 ms |
| the reader is killed | 2 s | 0.5, 3.0 s | 2.1 s |
| two nodes are cut off from the others and the database | | 2.3, 7.4 s | 2.4 s |
| 5 of 20 are killed | 5 s | 6.1, 24 s | 7.3 s |

When the reader's disk was slowed, it handed over, and the worst second had a p99 of 10 s. A restarted node caught up in 15 to 24 s.
All 250,000 users who connected at once were live in 23 s, with up to 6 attempts and with stale marks, in an unaudited run of db63b223.

## Questions for a third visit

These were written before any machine was started. [Where the time goes](where-the-time-goes.md) has the answers.

1. What is the p99 of the whole peak since [the witness](the-witness.md), and can a run of it be valid?
2. How do the machines' seconds divide into computing, sending, disk and waiting, and why are the last ones last?
3. What breaks first when the rate rises?

The 20 nodes are the job. The database and the driver need 8 cores each. Clients get 18 machines of 8 cores, since their timers were late on 20 of 4.

## Questions for a fourth visit

These were written before any machine was started. [Where the time goes](where-the-time-goes.md) has the answers.

1. The third visit blamed the collector, clients' requests to late nodes, and the sender's small packets. All three were changed since, and measured only on one machine. Is the peak's run valid now, and what is its p99?
2. [Spare links](leaving-a-lost-node.md) move all of a node's users after 0.4 s of silence. Does a node that is only busy set that off, and how many users get a spare within 20,000 files?
3. At the peak, how long do users wait when a node, the reader or a zone is lost, and in a rolling restart? One machine cannot hold that load, or cut a node's power.

The 20 nodes are the job. The database and each of two drivers need 8 cores: the second drives the faults while the first audits. Clients get 16 machines of 8 cores, since 18 were more than half idle.

## Questions for a fifth visit

These were written before any machine was started. [Where the time goes](where-the-time-goes.md) has the answers.

1. With [shares that follow spare cores](shares-by-spare-cores.md), is the peak's run valid, and what is its p99? How many users move, and do they come to rest? One machine has no hosts that withhold cores by themselves.
2. Does the lease [stay where it is](a-strained-reader.md), also under Go's own collector?
3. With [files on loan](files-in-a-storm.md), how long do a lost zone's users wait? If it is still over 20 s, then cores were the bound and files were not.
4. What does the fence wait for? A commit passes only once it is visible, so a probe on the database's own machine will time a commit and a snapshot.

The 20 nodes are the job. The database and two drivers need 8 cores each, and so do 16 client machines, whose timers were 8 ms late where a valid run allows 10. The database is seeded before the others are started.

## Questions for a sixth visit

These were written before any machine was started.

1. Since the fifth visit, [work is admitted before it begins](places.md), and the lease and the resumes were changed. That was tried only on nodes of at most 1,280 MiB. Does the whole peak still hold?
2. At the peak, does any node die, is anybody reset who is back within the history, or is any result wrong, when a node, the reader or a zone is lost, a node is starved, or its power is cut?
3. Once every wait counts as load: do users leave a starved node, come to rest, and get through a rolling restart of all 20? The first two questions' run is the one to compare with.

The 20 nodes are the job. The database and the driver need 8 cores each. Clients get 14 machines of 8 cores, which is the least that has files for them. The database is seeded before the others are started.

## Answers of the sixth visit

There were three runs from `go build`, in three zones and with TLS, for about 200 core-hours. **None is valid, and no two met the same hosts.** No node died, and none of 11,946,768 audited results was wrong.

The first two had the same faults in 510 s. The first was of ae445cf7. The second was of fd0a2a98, which has [grants](grants.md).

| | target | before grants | with grants |
|---|---|--:|--:|
| seed | | 1904114530 | 1742994933 |
| transactions/s | 20,000 | 19,793 | **15,373** |
| cores that the database's host withheld, at most | | 0.5 | 3.7 |
| p50; p99 with the faults, ms | | 81; 11,198 | 53; 1,701 |
| clients advised to move in the first 100 s, a second | none | 390 | 33 |
| overloads; refusals; resets | none | 165; 96,363; 7,300 | 48; 1,547; 0 |
| a node is killed: its users' p99; the others' | 1; 0.2 s | lost among other troubles | 2.7; 0.16 s |
| the reader is killed | 1; 0.5 s | 6.4; 3.1 s | 5.3; 2.7 s |
| a node loses power | 1; 0.2 s | 5.5; 1.4 s | 6.6; 0.35 s |
| a zone of six is killed | 5; 1 s | **123**; 7.8 s | 8.8; 1.6 s |
| a node loses two cores | back in 10 s | 8,000 users left in 20 s | 6,000 left within 20 s |
| a restarted node's share | | a zone's had a third after 30 s | reached in 20 to 30 s |

1. **The peak did not hold before grants.** Hosts withheld two cores from one node, and up to four from client machines. Moves and second dials then cost two to four times the workload's own resumes, which took the spare cores, which cut the shares and moved more. After the zone's loss, full nodes shut users out until they were past the history.
2. **The second run is better in nearly every row, but had a quarter less load.** So it shows that moves rest and that nobody is reset at that rate. It does not show what grants gain at the full one.
3. **A rolling restart of all 20 ran for the first time,** one node every 45 s, at fd0a2a98 with seed 1018399846. A node needed 16 to 53 s to catch up, and two needed 102 and 179, of which one had lost over two cores to its host. The lease moved twice.

| seconds of that run | transactions/s | the median second's p99, of the median client process | resets |
|---|--:|--:|--:|
| 0 to 140 | 14,100 | 0.12 s | 0 |
| 140 to 380 | 18,400 | 1.3 s | 0 |
| 380 to 560 | 18,700 | 0.9 s | about 400 |
| 620 to the end | 21,200 | 1.4 s | about 23,500 |

The whole run had a p99 of 11 s, 54,939 refusals and 23,942 resets, all `expired`. Twelve client machines had a p99 of 2.2 to 3.2 s. The other two had 28 and 47 s, while their hosts withheld 1.8 and 4.3 of their 8 cores, and the resets came in those times.
So those users were probably later than the history, which we did not trace. We had no spare client machine to put in their place.

**What stands in the way at the full rate** is that the median node has 0.5 to 0.8 idle cores with 15,000 users. A collection marks for about 2 s there, and many of them make their node over 2 s late. All nodes collect within a few seconds of each other.

**What we got wrong.** We compared two builds on two sets of hosts again, to hold no machines while the design was built. Half of the nodes on each build would not do here, since moves involve both. The next comparison should restart one set of machines.
