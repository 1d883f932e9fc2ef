# A refresh ended a stale result after a policy that reads no claim

**Found by** a tester (a model), with the recorder of the promises.

**How it showed.** A result was stale for a table's copy, a policy was added, and the client resumed. Its next refresh, of a claim that nothing reads, ended the result with `55006`.

**Cause.** A cursor says how its plan read the claims, by a digest of all the plan's arguments in their order. The policy had reordered them, and added one that only wraps another.

**Fix.** The digest covers the set of arguments that read claims other than through another argument. For a plan that differs even so, the cursor [names the claims that were read](promises-7.md).

**Cost.** None was measured.

**Test.** `engine`'s `TestAPolicyThatReadsNoClaimKeepsTheBinding` and `TestAStaleResultKeepsItsBindingUnderAnotherPlan`.
