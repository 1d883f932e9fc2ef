# Research: what we took and what we left

Topic: Foundations

The brief asks for research into three fields. This is what we opened, how much of it we could read,
and what became of it. We drafted the design from the project's background notes and checked it
against these afterwards. For the papers only abstracts, introductions or patent claims were
available, so each rule that we took from them is checked by a property test and not trusted.

## Incremental view maintenance

| Source | Read | Took | Left |
|---|---|---|---|
| Budiu, McSherry, Ryzhyk, Tannen, [DBSP](https://ar5iv.labs.arxiv.org/html/2203.16684) | abstract, start of the introduction, and a [summary of its join rule](https://engineered.at/articles/wcoj-dbsp-zsets-and-datalog) | A transaction is one delta over multisets. The join rule, in its two-term form: old left with the right's change, then the left's change with the new right. | One circuit for each statement, with users as data. It shares operator state between users, which the brief forbids, and it keeps whole inputs where a top-10 needs twenty rows. |
| [Adapton](https://docs.rs/adapton/0.3.8/adapton/macros/index.html) | the module's worked example | Mark dirty on the way up, recompute on demand on the way down. Its example is a division guarded by a test for zero, which is our problem exactly: a subquery must not fail a window that no longer reads it. | Named thunks and a general graph. Ours has one kind of node, the cell. |
| Yi, Yu, Yang, Xia, Chen, [Efficient maintenance of materialized top-k views](https://experts.illinois.edu/en/publications/efficient-maintenance-of-materialized-top-k-views) | abstract | Hold between k and some more rows, and refill only below k. | Tuning the upper bound at run time. Their refill is a query on a remote table. Ours is a read of local memory, so a small fixed slack does. |
| Zero's `take.ts` (rocicorp/mono) | most of the file | The order must be total, and a limit needs only a bound on its input. | Keeping only a size and a bound. Each removal, and each insertion into a full window, then fetches from upstream. Pushing one row at a time: its edit handling has a branch for each way that two rows can lie around the bound, where netting a whole transaction needs none. |

## Query subsumption

| Source | Read | Took | Left |
|---|---|---|---|
| Goldstein and Larson's view matching, as [claimed in US 6,850,933](https://patentable.app/patents/6850933) and [described in a textbook on physical design](http://what-when-how.com/Tutorial/topic-575hlups/Automated-Physical-Database-Design-and-Tuning-156.html) | the first claims, and one page | Test conjunct by conjunct: ranges by containment, anything else by equal text. It misses some matches and admits no wrong one. | Matching joins and aggregates, and the filter tree. We match only the scan below them, so a join or a count can still be a child, and a user has too few windows to need a tree. |

No source that we opened covers a parent with a `LIMIT`. Our rule is derived: a parent is complete
up to a place in its order, a child has a place of its own, and a child that needs more makes the
parent read on or moves out.

## Log-based replication

| Source | Read | Took |
|---|---|---|
| PostgreSQL's [documentation change for `START_REPLICATION`](https://www.postgresql.org/message-id/attachment/123694/logical-start-doc-fix.diff), and [the thread behind it](https://www.postgresql.org/message-id/c5c861d576f2511732f8002c76245da587110b1c.camel%40j-davis.com) | the change, and the first message | Streaming starts at the greater of the requested and the confirmed position, with no error. So a reader never asks for a position. It starts at the confirmed one and compares the overlap with what it holds. |
| [The commit that added `confirmed_flush_lsn`](https://postgrespro.com/list/thread-id/1302317) | its message | `restart_lsn`, not the confirmed position, decides what the primary keeps. |

The rest of what we rely on about slots, snapshots, TOAST and DDL is checked by running it: the
tests in `internal/follow/source` start a real server.

We left out consensus for the data path. The primary has already ordered the log, and it can settle
the few questions that need one answer.
