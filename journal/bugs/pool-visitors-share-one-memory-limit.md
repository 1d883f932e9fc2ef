# Visitors ended each other's queries

**Found** by a tester of the engine. With `--max-user-mib 16`, 18 of 50 with 0.5 MiB each got `54000`.

**Cause.** Strangers share one set, and its limit ended the largest windows, whoever had them.

**Fix.** Meeting that limit makes [a guest](disk-visitor-waits-for-index.md) give up. Each visitor is then judged in its group.

**Cost.** The abandoned work.

**Test.** `TestVisitorsAreNotEndedForWhatStrangersHold`.
