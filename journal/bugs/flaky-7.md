# Two tests of the source raced the product

**How it showed.** `TestScripts/keys.sql` could update a table before the publisher had dropped it. `TestNextReaderEvictsTheLast` could take the
role's last connection from the next reader.

**Cause.** Neither waited for what a node would try again.

**Fix.** The first waits until no table is left to drop, and the second until there is room. `TestAStreamOpensRightAfterAnEviction` keeps the case of
a new stream while the old source is open, on the stand-in.
