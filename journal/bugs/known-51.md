# A node could not start after a merge had filled its disk

**Found** by a reading of the journal. 

**Cause.** Pebble writes a manifest before it removes the unfinished files.

**Fix.** If opening finds no space, the image is opened for reading, the files that it does not list are removed, and it is opened again.

**Cost.** None. A disk that is too small stops the node again at that merge.

**Test.** `TestAnImageOpensOnADiskThatAMergeHasFilled`.

**Not taken.** Giving the copy up would start a new history on a lone node.
