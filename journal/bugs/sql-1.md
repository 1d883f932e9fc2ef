# A deep chain of operators killed the node

**How it showed.** `SELECT 1+1+…+join()+1+1+…`, 61 kB from any role, overflowed the parser's C stack. A client that failed over killed each node in turn.

**Cause.** The only guard was an estimate of the tree's height from its tokens. It took `JOIN` for the end of an expression, though
`join` may name a function or a type. The labels `AS case` and `AS end` likewise hid a chain of `UNION`s.

**Fix.** Safety no longer rests on the estimate. A text of over 1,000 tokens is parsed on a thread with 4 KiB of stack for each token, up to
256 MiB, which holds any tree that 64 KiB of SQL can make. The estimate is mended too, since it gives the quick `54001`.

**Cost.** A thread is started for each such text. Only the pages that it touches take memory.

**Tests.** `TestDeepestTreeFitsTheStack` passes the estimate by, and `TestStatements` has the chains.
