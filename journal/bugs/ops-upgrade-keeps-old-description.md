# An upgrade kept the old release's description

**Found** by a tester. A view that both releases answer was refused.

**Cause.** No version had changed, so the new reader trusted a description that lacked fields. It could also hold a stale body, and the rows a stale label.

**Fix.** The stamp has an edition. With another one everything is described again, and tables with an enum whose labels were ever added to or renamed are copied.

**Test.** `TestAnEarlierReleasesDescriptionAndLabelsAreNotTrusted`.
