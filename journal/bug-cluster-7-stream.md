# A stream on which nothing arrived stayed open

**How it showed.** When the link from the database lost large packets, the reader got no log and noticed nothing.

**Cause.** An active slot was taken for a working stream.

**Fix.** After a second without a byte, the reader's reports ask for a reply. If none has come at two looks, 2 s apart, and the sender is seen to be
waiting and not decoding, the stream ends.

**Cost.** It takes about 6 s to notice.

**Test.** `TestAStreamEndsOnlyIfItsSenderCannotBeHeard`.
