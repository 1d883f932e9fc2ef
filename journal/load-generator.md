# The load generator

Topic: Testing and measuring

## The problem

The load must hold 20,000 to 50,000 tx/s and tens of thousands of clients without being what is measured.

## Clients in their own processes, always

A small run would fit in one process. But that process also holds the audit's copy of the tables, gigabytes at `slice`,
and a collection of that heap would be charged to the engine as delay. So clients always run in workers, and one code
path serves one machine and many. The link is net/rpc with typed calls.

## Raw samples, summed up afterwards

Histograms filled during the run cannot later be split into the bulk commit and the rest, nor corrected for a clock
offset that is measured at the end. Each user appends 24 bytes a step to its own slice, which needs no shared lock, and the
histograms are made after the run. The price is about 1 MB a second at `slice`.

A client is not told which transaction a commit was. Marking the timed ones in the database would change the workload,
so the bulk commit is the one with the most deliveries among those made while it ran.

## One transaction a connection at a time

A script goes out in one write, and its connection waits for the reply. Pipelining several transactions on a connection
would save system calls, but they would then wait for each other's fsync and row locks, and the writes would no longer be
open-loop.

Measured with scripts that only `SELECT`, against PostgreSQL 18 on a busy 32-core machine: the writer held 50,000 tx/s
(200,001 in 4 s) on 3.5 to 4.3 cores, and on 2.4 with `GOMAXPROCS=4`. System calls were 42% of its profile and futexes 21%.
Drawing and encoding values did not show.

## Clocks

Taking the midpoint of a round trip gives two processes of one machine a small false offset. The bounds from many round
trips always contain the true offset, so the benchmark takes the value nearest zero within them, and reports the rest as
the error.

## Its own collector, and its clocks

The timeline showed each node's clients slow in turn, exactly two minutes apart, while the nodes were idle. It was the workers'
own collections: 12,500 clients share one heap, and waited 100 to 250 ms. Raising `GOGC` from 300 to 1,000 changed nothing,
since Go collects every two minutes anyway. A worker now collects after 512 KiB for each user. That removes a delay that real
clients would not have, and it also removes any that they would have from their own small heaps.

The machines' clocks drifted apart by up to 6 ms in five minutes, and one offset for the whole run erred by that much in either
direction. The offset is now interpolated, and the stated error fell from 5.0 to 2.2 ms on the same machines.
