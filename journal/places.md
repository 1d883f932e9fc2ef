# Work needs a place before it begins

Topic: Tables and windows

**Problem.** Three bugs killed a node of 1,280 MiB with 10,000 users: [a wide commit](bugs/heavy-wide-commit-kills-node.md), [a changed policy](bugs/heavy-policy-change-kills-node.md) and [resumes over cold rows](bugs/heavy-cold-resumes-kill-survivor.md).
In each, work gave up its turn, for the disk, for memory or after its time slice, and the next user's began. So all 10,000 had begun, at 100 to 180 KB each.
The lines of `memory.Work` could not help. Work joins one only once it has made 64 KiB, and keeps that and its stack while it waits.

| option | verdict |
|---|---|
| Count each piece from its first byte | The account would be right, and the node would still die, since a commit cannot be refused. Not built. |
| Bound the reads of the disk | A waiter keeps its stack and half a window, and wide commits read no disk. Not built. |
| Have the pool leave its later ranks alone while it is full | Progress marks and all users' visits for a migration are in those ranks, so bystanders would turn stale. Not built. |
| **Work takes a place when it is first put down, and while those are crowded it waits before it begins** | Chosen. |

## As built

`memory.Places` is the bound, and `engine/places.go` has its three uses.

- **A visit** that finds no place is set aside. Its scope stays queued, with no goroutine, until a place wakes a runner for it.
- **A runner** waits between two runs of commits, without its scratch space.
- **An opening** cannot be known to be costly. It gets one time slice with no place. If it then needs one and there is none, it is given up and starts again with one. A start that waits 15 s is refused with a time to retry.

Until the places are crowded, a run of commits costs one atomic load.
A place has a *kind*: the commit's position, or an opening's tenant or query. Beyond the usual places there are as many spare ones, of which a kind may have an eighth of those left, and waiting kinds take turns.
So a crowd holds up only its own kind. A migration that does not touch a scope has another kind there. Starts and visitors have places of their own, as they have lines.

## Measured

These are single runs of the testers' scripts, on a node of 1,280 MiB with two threads and 10,000 users. Before, each run ended with the node's death.

| case | peak | progress |
|---|---|---|
| 40,000 rows reach everyone | 678 MiB, from 223 | After 64 s, 314 users had the step and 8,131 were stale. Most others were refused with `53000`, as their results outgrow the node. |
| A policy changes over a cold table | 409 MiB, from 218 | 7,072 had it after 135 s, at an even rate. Before, at most 22 did. |
| All resume over a cold table | 586 MiB | 6,585 were live after 175 s. Before, about 200 were after 47 s. |

`BenchmarkDelivery` on two cores of a busy machine, old and new in turn, showed no cost. 200 narrow commits took 6.5 to 6.7 ms before and 6.4 to 6.6 after, in three runs each.
In two runs each, a wide commit took 73 to 75 ms and 63 to 64, and 500 starts 19 to 22 ms and 16 to 19. We take the gains for noise. None of those cases crowds the places.

## What is left

- **The node lives, and is slow.** The last two cases serve 40 to 50 users a second on two threads. Nobody has profiled that since.
- **Waiting runners are not bounded.** Each keeps a goroutine with a grown stack. The resumes above took over 150 MiB more than the changed policy, whose users are set aside. A resume could wait with no goroutine too, if it could be queued again as a command.
- **Places are counted, and not weighed.** What one holds below 64 KiB, its stack, and a page below 512 KiB still show only as `other`. Above that the lines apply.
- **A kind is served in order.** A user for whom a commit is cheap waits behind those for whom it is costly, once 128 of those have begun.
- None of this was run at 100,000 windows or 8 GiB.
- In the store, [fetched rows](bugs/copy-unread-column-updates-fill-memory.md) and [unused guesses](bugs/copy-rolled-back-updates-fill-memory.md) are now counted where they are taken. A commit's own changes and the stage's bound are still estimates, and the store's random tests do not weigh the heap.
