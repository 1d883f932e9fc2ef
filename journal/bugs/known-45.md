# Over cold rows, no run at 20,000 commits a second had caught up

**Open.** Found by a reading of [the journal](../partial-tables.md#under-the-whole-load-it-fell-over).

**Tried.** We ran it again, with no fix of its own, on 32 AMD EPYC cores and PostgreSQL 15 with `fsync = off`:

```text
fanlight bench --workload workloads/tallyhouse --size archive --set history=43 --with workloads/additions/history --nodes 1 --node-cores 4 --duration 45s --db URL --dir DIR
```

Runs took turns before and after [the one account](known-44.md), on one database and directory. A run at 500 a second had come first.

| Run | One account | Sign-in | Delay: p50; p99; longest | Refused | Peak memory |
|---|---|---|---|---|---|
| 1 | no | 47 s | 121 ms; 9.0 s; 13.7 s | 66 | 3,741 MiB |
| 2 | yes | 36 s | 10 ms; 0.7 s; 1.9 s | 0 | 3,763 MiB |
| 3 | no | 43 s | 9 ms; 1.4 s; 3.3 s | 0 | 3,805 MiB |
| 4 | yes | 41 s | 8 ms; 1.4 s; 2.6 s | 0 | 3,843 MiB |
| 5 | no | 51 s | 12 ms; 2.2 s; 6.0 s | 0 | 3,832 MiB |
| 6 | yes | 52 s | 8 ms; 2.4 s; 7.1 s | 0 | 3,865 MiB |

All 12,500 users signed in each time. In runs 2 to 6 the wait for all to reach the last commit ended within 6 s. In run 1, from which the host withheld 460 CPU-seconds,
it took 37 s, and the node warned that it would reset clients. None of those runs was audited: each was stopped before that.

**Longer than the history, at a lower load.** The same command ran with `--tps 2000` and no `--node-cores`, on PostgreSQL 18 with `fsync = off`. The database, the node and the clients shared three cores of a busy host.
The large commits stay as they are at any rate: one every 20 s, and one a minute. Each run was made once, and `bench` counts neither, for refusals and its worker's late timers.

| Users | Length | The node's cores | Delay: p50; p99; longest | Wait for the last commit | Resets; refused | Peak memory | Wrong results |
|---|---|---|---|---|---|---|---|
| 2,000 | 130 s | 0.64 | 7 ms; 3.6 s; 4.0 s | 3 s | 0; 38 | 1,899 MiB | 0 of 129,646 |
| 12,500 | 150 s | 0.79 | 9.7 s; 149 s; 182 s | ended after 93 s | 6,814; 11,807 | 3,595 MiB | not audited |

So it ends and catches up at 2,000 commits a second with 2,000 users. With all users and under one core, it fell behind at the first large commit, and stayed so while the writes went on. We did not check that all users had caught up when that wait ended.

**At 100 million rows,** see [the runs of `archive`](../archive.md).

**Left.** The runs at 20,000 are shorter than the history, and the earlier node fell over only once its memory had filled. Delays grew from run to run, and we did not find out why. The load takes a dozen cores, so no test runs it.

**Test.** `store`'s `TestACommitToAColdRowDoesNotWaitForTheDisk` shows one cause, and is expected to fail.
