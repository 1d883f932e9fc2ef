# The shape of the relay

Topic: The cluster

## Problem

Every node needs the whole log, about 2.8 MB a second in 1,000 batches at Tallyhouse's peak. If the reader feeds all of them, it
makes 19,000 writes a second. If it feeds a few that feed the rest, most commits cross one more link, and a relaying node's
pause becomes its children's.

## Options

Both are one function, which gives each node its parent: a fan-out of the square root of the nodes, or of all of them. The flat
one is `minFanout` raised above the number of nodes.

We switched between them every 40 s within one run of `peak`, on 20 nodes of 4 virtual cores, because runs on these machines differ
by more than the shapes do. The figures are medians over seconds, leaving out the three after a switch or a bulk update.

| | seconds | p50 | p99 | busiest node's cores | deliveries later than 50 ms |
|---|---|---|---|---|---|
| two levels: 5, then 14 | 62 | 13.8 ms | 29.7 ms | 1.77 | 548,000 |
| flat: 19 | 65 | 14.3 ms | 34.8 ms | 1.86 | 531,000 |

## Choice

Two levels. We had expected the flat shape to gain a hop of 2 ms or so, and it gained nothing. Our guess is that the hop comes back as
queueing in the reader's tunnel. At 50 nodes it would ask 140 MB a second of one machine, which is about all that these links carry.

This is one run. A chain and three levels were not tried.
