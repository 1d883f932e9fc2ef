# One large commit ended a list of pages

**How it showed.** 40,000 rows came at the top of a `useLivePages` list. It grew by a page at a time, and ended at the limit of 1,000 subscriptions. Found by a tester (a model) of the clients.

**Cause.** A list kept its last cut for ever, so it had to hold every row before that.

**Fix.** A list has at most 16 closed pages, and 4 more for each `loadMore`. Past that it gives up its last ones, and has `hasMore`.

**Cost.** Rows that the user had loaded can leave the list's end.

**Test.** `clients/js/test/pages.test.ts`.
