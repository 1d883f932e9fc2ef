# Two unordered lists did not pair

**Found by** a review of the journal, by models, in [a note on leads](../leads-of-queries.md).

**How it showed.** `ARRAY(SELECT a FROM v), ARRAY(SELECT b FROM v)` listed their rows in different orders, if the key was hidden or missing.

**Cause and fix.** Ties then followed what each reader showed. [Hashed ties](../hidden-orders.md) had since ended that, and the note had stayed. Nothing more was changed.

**Test.** `TestTwoUnorderedListsPairWhateverTheKey` tries tables with and without a key, column grants, views, joins, unions, groups and a definer's function.
