# A strained reader keeps its lease

Topic: The cluster

**Problem.** [At the peak](where-the-time-goes.md), the lease moved twice with no fault, once during the reader's collection. The standby [takes it after 0.3 s of silence](takeover.md), on the reckoning that a needless takeover adds 150 ms.
At the peak one cost everyone 2.3 s. The logs of that run are lost, so silence as the cause is our reading. A standby now logs how long the reader had been silent.

**Choice.** A node tells its peers that it is *strained* while it is late or has under 15% of its cores to spare, and for 2 s after. Such a reader gets the whole lease of 0.9 s. One whose port or link has closed is replaced at once, as before.
The reader also prefers a standby that has not [cut its share](shares-by-spare-cores.md) by a fifth, since all nodes would wait for that one.

| option | verdict |
|---|---|
| 0.9 s for every reader | Not built. A healthy reader's real loss would cost everyone 0.6 s more. |
| The reader announces each collection | Not built. Go tells nobody when a cycle starts, and a host's stall would be missed. |
| Learning from earlier silences | It was there already, and cannot help with the first. |

**Cost.** A strained reader that really goes silent is replaced 0.6 s later. `checks/fault-lost-node` passed in three runs of three, with 78 to 180 ms for the others when the reader was killed.

In the simulation, a stall of 0.5 to 0.7 s moves the lease of every calm reader, and of no strained one.
[At the peak](where-the-time-goes.md#the-fifth-visit) it moved once in three runs, after 0.93 s without a heartbeat on a host that withheld half of the cores.
