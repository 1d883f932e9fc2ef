# The stacks of the log's reads passed a ulimit

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** Under `ulimit -d` of 800 MiB, a node that followed updates of cold rows died with 70 threads and under 240 MiB in use.

**Cause.** The log had up to 64 reads under way, each on a thread with a stack of 8 MiB. The node allowed for ten.

**Fix.** Under such a limit the stacks of those reads get a sixteenth of it, and at least eight, and are taken off the node's memory.
Smaller stacks would have kept all 64. But any thread may run the SQL parser, which is C and recurses.

**Cost.** Under a `ulimit` of less than 8 GiB, cold rows are fetched with less overlap. A control group is not affected.

**Test.** The test of `besideThreads`, in `follow/cluster/brake_test.go`.
