# Every commit as a step, or merged steps

Topic: Clients and sign-in

## Problem

The contract makes each commit its own step, and lets a connection ask for `merge`. We wanted to know what that default
costs, and who should ask.

## Method

`fanlight bench --workload workloads/tallyhouse --size slice --nodes 1 --node-cores 4 --tls --duration 45s`, with and without
`--merge`, alternately, at `975f634`. The node was pinned to four cores of an otherwise idle 32-core virtual machine. Writes
and bytes are the node's own counters. These runs were stopped before their audits. With `--merge`, audited runs of
all three workloads at `small` had nothing wrong.

A merged step's delay runs from its first commit. A connection gets at most one in 100 ms.

| three runs each | each commit a step | merge |
|---|---|---|
| engine cores | 1.78, 1.88, 1.65 | 1.74, 1.66, 1.75 |
| writes a second, each about a packet | 34,500, 34,400, 35,000 | 25,000, 25,100, 25,000 |
| MB a second | 3.8, 3.8, 3.9 | 3.0, 3.0, 3.0 |
| deliveries a second | 38,600, 39,300, 39,300 | 23,700, 23,800, 23,800 |
| p50, ms | 3.3, 4.1, 2.9 | 18, 17, 17 |
| p99, ms | 24, 60, 25 | 110, 110, 110 |
| the clients' cores, with the audit's records | 2.9, 2.7, 2.9 | 2.3, 2.2, 2.3 |

The host kept the machine waiting for 110 CPU-seconds during the second round without merge.

## Choice

Each commit stays a step. Merging saves 28% of the packets and 21% of the bytes, and no CPU that we can tell from
noise, since the windows still follow every commit. It makes the p99 four times as long. It is for one client on a slow link
or with a very hot result, and is no way to make a node cheaper.

## Wrong guesses

- We expected merge to be cheaper. At first it was dearer: 2.09 to 2.24 cores against 1.83 to 1.88. Each merged step compared
  two whole results, which took 0.24 cores. A subscription that is behind by one commit now sends that commit's edits.
  Edits of several commits are never joined, because they could show a row that the last commit forbids.
- The first audited run found one "missing step". We took it for a change that was undone, which merge may drop, and turned
  that search off under `--merge`. That excused too much: a skipped change that was undone before a step's span, or after
  the client had been told a position that had it. The audit now records each move of a merging connection, and checks
  the result there. In `TestWideCommitsAmidFaults`, which undoes commits on purpose, the first search gave 101 such
  reports and this one gives none. The first run's record was not kept, so that report itself is not explained.
- That audit still took an update with no span to cover everything since the last move, so a silent merge passed.
  Such an update now covers one commit.
- A stretch in which every change is undone ends in progress, with no span. An empty step could name it, but both
  libraries would show that as progress too.
