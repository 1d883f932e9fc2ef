# A settled patch kept a deleted row on show

**How it showed.** A message was deleted after its `mutate` had resolved. It stayed while an earlier write to another room lasted. Found by a tester of the clients (a model).

**Cause.** An arrived patch was kept behind any waiting one of its text, and put its row back.

**Fix.** Each result decides for its own patches. Where an arrived one must stay, it may only touch what a waiting one has changed or hidden.

**Cost.** A few sets of a result's rows while that lasts. A patch that both replaces guessed rows and adds others cannot be taken apart, and applies whole.

**Wrong turns.** Rows were first paired by their order, which repeated one under a patch that sorts. A reviewer (a model) saw that.

**Test.** "a settled write's row can be deleted…" in `clients/js/test/mutate.test.tsx`.
