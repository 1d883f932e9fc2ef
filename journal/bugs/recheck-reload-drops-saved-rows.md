# A reload just after a change left no saved rows

**Found by** a tester (a model) who ran older checks again, on busy cores.

**How it showed.** A page was reloaded within a second of a change, and started offline. Its query stayed `loading`, in 8 of 21 runs.

**Cause.** A save is a small write that outdates the earlier rows, and then a large one. The page went in between.

**Fix.** The small write has how the results differ from the earlier snapshot, up to 25,000 characters. So the next start has exactly the last rows. A result that has changed by more is left out, and the others still open. On busy cores, 9 of 9 runs passed.

**Weighed.** Naming only the rows that have gone is shorter, but gives a result that the query never had. One transaction for a small snapshot would leave large ones as they were.

**Cost.** About 0.5 kB with gzip, and a list of the last saved rows in memory.

**Test.** "whichever saves are cut short…" in `clients/js/test/offline-store.test.ts`.
