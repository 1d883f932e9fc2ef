# An endless list in Svelte dropped back to its first page

**Found by** a tester of the clients (a model).

**How it showed.** The list's region came from another live result. When another column of that changed, 200 loaded rows became 50.

**Cause.** `$derived` runs again whenever anything that it has read changes, and each `livePages` made a new list.

**Fix.** While a list is watched, a call with the same client, code and first page gives that same store. Handing only its cuts to a new list was weighed, but that is `loading` for a moment, which loses the place on the screen.

**Cost.** Two components with the same code and parameters load more together.

**Test.** "a list of Svelte is kept while its code and first page are the same".
