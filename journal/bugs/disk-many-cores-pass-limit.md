# On many busy cores, a node died under `ulimit -d`

**Found** by a tester of large tables. Eight runs with `GOMAXPROCS=32` side by side each lost a node of 1 GiB.

**Cause.** That limit counts each thread's whole stack, and the parts of Go's heap that were given back. With 11 threads, about 250 MiB of it were outside Go's heap.

**Fix.** A stack for each core and ten more, and a sixth, come off such a limit. Go's own limit holds from the start.

**Cost.** Smaller defaults under a `ulimit`.

**Test.** `TestALimitOnDataAlsoHoldsTheStacksOfThreads`. One run with 32 passed. The eight side by side were not repeated.
