# The receiver grants moves, and shares rest

Topic: The cluster

**Problem.** Four bugs at the limits had one cause: [a restarted node stayed empty](bugs/limit-restarted-node-stays-empty.md), [a rolling restart swamped it](bugs/limit-rolling-restart-swamps-one-node.md), [a starved node kept its users](bugs/limit-starved-node-keeps-its-share.md), and [a late one sent them into a reset](bugs/limit-draining-node-sheds-into-reset.md).
Senders chose the rate, by a vote of calm peers, and a queue of resumes counted as no load.

A run of the whole peak on ae445cf7 then showed what [shares by spare cores](shares-by-spare-cores.md) do when nodes have only a fifth of their cores to spare. With no fault, 500 to 1,000 clients a second were advised to move. After six minutes nearly all weights were under 0.4, so a restarted node claimed three shares.

## What the peak's samples said

These count how long each node stayed in a state, over 460 s of 20 nodes with Go's collector.

| times that lasted | 1 s | 2 | 3 | 4 | 5 to 9 | longer |
|---|--:|--:|--:|--:|--:|--:|
| under 8% spare, and 0.1 s late | 250 | 106 | 48 | 28 | 12 | 7 |
| overloaded | 45 | 18 | 7 | 3 | 4 | 3 |
| starved and late, with under 60% of its usual cores in reach | 1 | | | | 1 | |

The old rules cut a share after three starved seconds, and at once in an overload. Nearly all of those times would have ended by themselves, and each cut moved thousands, whose resumes starved the next node. The one long time of the last row is the node that we starved.

Users also cost far less at the margin than we had modelled. A node with 2,900 used 1.7 cores, and one with 12,500 used 2.4, since a busier node writes larger batches. So levelling 6% of four cores takes about 4,000 users.

## The design

- **Each node tells its peers a grant,** in clients a second: a twentieth of its share, and somewhat more than it has lately grown by. It grants nothing while handshakes or resumes wait 75 ms, or while it is late, full or collecting.
- **Senders stay within the grants,** whatever the state of the others. Only a stopping node goes beyond them, and then evenly.
- **A pong says `Room` for a second longer,** unless arrivals would wait 0.3 s. So clients on their way are not turned back, and late gossip cannot swamp a node.
- **A cut needs something that lasts:** 24 of 30 seconds short of cores, five seconds of sinking, or three times its peers' delay. One second does if the cores in its reach have fallen by 38%, which its own collection never causes. Seconds after it has grown, or in a gentle collection, do not count.
- **An overloaded node sends clients away only after 3 s,** and not while it gains fast enough.
- **A node that is late and sheds is urgent.** Any peer with cores to spare then takes its clients, even past its own share.
- **Weights are lifted together** once three quarters of the nodes have cut, which moves nobody.
- While any node is out of files, all stop the history's clock, for at most its length again.

Peers of earlier releases tell no grant, and get a first one while they are calm. They go by `Room` as before. Clients are unchanged.

| option | verdict |
|---|---|
| Grants from a measured cost of a resume | Not built. A node that has just started has no measure, and the cost may be the disk's or the gate's. |
| A hold of 3 minutes after a cut, by itself | A sixth fewer moves, but twice the late time. The others filled to the crowding limit, and then took nobody from the next starved node. Urgency mended that. |
| 15 measures for a lack of cores | 174 moves a second on tight hosts, where 30 measures give 51. The late time was the same. |
| Giving the last node with room all that a stopping node must be rid of | Resumes waited 1.6 s, and 1.15 when all share it. |
| Turning clients back at 0.2 s | Two to eight times as many handshakes in vain, and more clients left at the end of a stop. |

## In the model

`balance/fleet_test.go` has resumes that queue, pongs that turn clients back, and the peak's costs. Each cell is the mean of four runs of 10 minutes on 20 nodes: clients advised a second, and the part of users' time that was over 1 s late.
Hosts take up to 0.6 cores by turns. *Robbed* adds 0.8 to 2 cores for up to a minute, about once in 45 s somewhere.

| | before | after |
|---|---|---|
| a third of the cores to spare | 42; 0 | 9; 0 |
| and robbed | 284; 0.18% | 147; 0.09% |
| a fifth to spare, and Go's collector | 397; 3.6% | 51; 3.0% |
| and robbed | 976; 6.0% | 562; 5.4% |
| the middle weight at the end of that | 0.19 to 0.41 | 0.73 to 0.85 |
| a rolling restart of 20: the longest resume | 9.6 s | 0.25 s |

The model is ours and was tuned with the rules, so it shows their logic and not the peak.

## At the peak

[Each build had one run](peak-on-many-machines.md#answers-of-the-sixth-visit) with the same faults, but not at the same rate. Just before the zone's loss, the middle weight was 0.3 without grants and 1 with them.

Five nodes on weak hosts cut their shares, a step at a time. A restarted node had its share within 20 to 35 s, and two cuts came just after the cores were back, which a rule now prevents.
Most overloads came while 14 nodes carried all users.

## Costs

- A node that lacks cores, and is not late, gives up its first clients after 30 s, where it was 12.
- One that has cut its share asks for clients again after 2 minutes, where it was 30 s.
- A node with a few hundred clients takes up to 3 s longer to stop.
- Waiting starts are no part of the grant. They come after resumes, so moves can delay them.
- Shares are less level. The tests allow the reader 0.55 cores fewer than the others, where it was 0.45, and a relieving node 30% over the mean, where it was 26%.
