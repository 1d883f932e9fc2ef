# How long a restart takes

## Problem

A node should be ready in 15 s. It replays about 120,000 commits a second, six times the peak's rate, and misses the cache at every step. Its checkpoint is
older than the minute of history by up to its own size in log, which at the peak is another 80 s or more.

## Options

| option | outcome |
|---|---|
| Checkpoint more often. | Not built. Every node would pay all the time for a rare event. |
| **Merge the commits from before the history into large ones.** | 716,000 commits took about 1.5 s in place of 5.8, in single runs on a busy machine. |
| Merge up to the head, and send older resumes to other nodes. | Not built. It would meet the target, but after a quick rolling restart no node would have the promised minute. |
| Clear the index builder's fresh memory first, so that a page faults once. | No gain. First touches were a third of loading, whoever made them. |

The tables cannot be read inside a merged span, so no checkpoint may aim there.

## Not solved

With 10 million rows on 4 cores, a node is ready after 24 s. The last minute alone takes 11 s to replay. A node that fetches a peer's checkpoint merges nothing,
since its log arrives after the load.
