# An undone policy on an unlogged partitioned table was missed

**How it showed.** Before version 18, a row that such a policy hid was sent.

**Cause.** The search for graves took only logged tables, though an unlogged parent can have logged partitions.

**Fix.** It takes those parents too, and any unlogged table can be shadowed.

**Cost.** None.

**Test.** `TestAPassingPolicyOnAnUnloggedParentIsFound`.
