# A merged step with only a first result named no span

**Found by** a full run of the suite, in `TestAChangeOfRolesIsAStepOrAReset`: a client with `merge` "went from commit 116 to 120".

**Cause.** A step named its span only if it had edits. The client held one result, whose changes cancelled out, and the span ended with another query's first result.
With most clients merging, that came once in 56 runs. The failed run did not print its event, so that it was the same is inferred. No result was wrong.

**Wrong guesses.** That the new memos of snapshots had lost edits, and that a change of roles had parked only some queries.

**Fix.** Each step that ends a span names it. It costs a few bytes.

**The checker was wrong in a like case.** It faulted changes that cancel out and end in progress, which the manual allows. It now takes progress without changes. A model that did not write that found it as strict.

**Test.** `TestAStepNamesItsSpanThoughTheChangesCancelOut`.
