# Two lists of one `WITH` query came in different orders

**Found by** a tester (a model), on a real node. No release had it.

**How it showed.** A view listed labels and values from one `WITH` query that had a limit. The values came from a subquery with `LIMIT 1`, and stood under the wrong labels.

**Cause.** [Lists give up the same hashes](own-place-ranks.md) so that they pair. But the subquery had taken the first stand-in, so only its list went on to the second. A list that was changed twice also kept the keys of its first change.

**Fix.** All such lists avoid every stand-in that one of them must, and each is changed afresh from how it was bound.

**Test.** `TestListsOfOneWithQueryPairWhateverEachLooksUp`.
