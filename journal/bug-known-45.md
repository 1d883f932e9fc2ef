# Over cold rows, no run at 20,000 commits a second had caught up

**Open.** Found by a reading of [the journal](partial-tables.md#under-the-whole-load-it-fell-over).

**Tried.** We ran it again, with no fix of its own, on 32 AMD EPYC cores and PostgreSQL 15 with `fsync = off`:

```text
fanlight bench --workload workloads/tallyhouse --size archive --set history=43 --with workloads/additions/history --nodes 1 --node-cores 4 --duration 45s --db URL --dir DIR
```

Runs took turns before and after [the one account](bug-known-44.md), on one database and directory. A run at 500 a second had come first.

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

**Left.** The runs are shorter than the history, and the earlier node fell over only once its memory had filled. Delays grew from run to run, and we did not find out why. The load takes a dozen cores, so no test runs it.

**Test.** `store`'s `TestACommitToAColdRowDoesNotWaitForTheDisk` shows one cause, and is expected to fail.
