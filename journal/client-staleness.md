# How a client knows that it is stale

Topic: Clients and sign-in

## Problem

A result more than 2 s behind must be marked, also when the node is paused or the socket is full, and clocks may disagree. A healthy idle result must never be marked.

## Options

| option | why not, or why |
|---|---|
| The node sends a stale flag, and the client times silence | Frames that sat in a full socket for a minute arrive looking fresh. |
| The node sends its wall-clock time | Needs clocks that agree. |
| The client pings every second, and the pong gives the age | Right, but 12,500 more reads and writes a second. At the measured 10 µs a write that is over an eighth of a core before the reads. |
| Rare pings bound the offset between two monotonic clocks, and each batch says when its position was fresh | Chosen. It costs 4 or 5 bytes a batch and 625 pings a second. |

The bound errs in one direction: a result can only seem older than it is. A ping that waited at a paused node gives a poor bound, so the client keeps the best one and pings again while it is stale.

## Telling three failures apart

To a client, a dead primary, a node that is cut off and a silent node all start as silence.

- It pings after 1.4 s. A node that does not answer in another 1.4 s is left.
- A node that answers says whether it is ready. If it is not, the client asks another node, before signing in there, and moves only if that one is. So a dead primary causes no storm of resumes, and a node that is cut off does not keep its clients.

## Measured

12,500 real clients in one process, and four gateways with a fake engine that replays nothing, on a shared 32-core machine over loopback. So these times leave out rebuilding windows.

| fault | clients | all served again by another node | marked stale |
|---|---|---|---|
| SIGKILL | 12,500 | 0.57 s, 0.61 s | none |
| SIGSTOP | 4,177 and 6,270 | 3.20 s, 3.21 s | all, by 1.85 s |
| SIGTERM | 4,220 | 0.86 s | none |
| SIGTERM while another listed node is stopped | 6,203 | 3.13 s | 1,289 |

The last row is a known cost. A client that picks a silent node waits 1.5 s for the handshake before it tries the next. Dialling two nodes at once would hide that, and would double a storm.

## Hidden pages

*From [the manual](../docs/reference/typescript.md), as it stood at commit fe19db2b.*

A browser runs a hidden page's timers once a second, so there the client keeps time with `Atomics.waitAsync`. That was punctual in Chromium, the only
browser tested. In one that lacks it, a hidden page marks results a second early, so that idle ones go between `live` and `stale`, and a hook's update can be a second late.
