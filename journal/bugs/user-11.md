# user-11: a key that was mended with `chown` was never read

**How it showed.** After a renewal that the node could not read, and a `chown`, it kept the old certificate until a restart.

**Cause.** Each state of the files was tried once, and the owner is no part of that state.

**Fix.** A load that failed is tried again at each look. It is logged once.

**Cost.** One read a second while a file is bad.

**Test.** `node`'s `TestAFailedReloadIsTriedAgainThoughTheFilesLookTheSame`.
