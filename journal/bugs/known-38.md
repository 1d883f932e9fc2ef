# A library that tells no release, or a later one, was taken on trust

**Found by** a review of the documents, by models.

**How it could show.** A server with only `C.UTF-8` tells no release, so musl was taken for glibc, and `\s` or `\w` could match other characters than there. No wrong answer was seen.

**Fix.** For such a library, and for a glibc or an ICU later than nodes know, the setup's `samples.sql` tries the classes of 15 characters and the order of 15 texts.
One that differs is described as another library, or as an ancient ICU. Nodes already refuse what is in doubt for those. Known releases are not asked, so it costs them nothing.

**Test.** `TestSamplesTellLibrariesApart` and `TestACLibraryWithoutAReleaseMustActLikeGlibc`. No server with musl or a later library was at hand.

**Open.** A sample finds another library, or a wholesale change. It would not find a later release that moves a few characters, as ICU 73 did with quotes.
To compare them all would sort 150,000 texts at each migration. To refuse every later release would end `ORDER BY` on accented text with each upgrade of the system.

Comparing every character would not be enough either. In the tables that nodes have, ICU 75 gave 54 sequences of characters that 73 knew a place of their own, counted over all locales.
Any text can become such a sequence, and PostgreSQL lists none, so no finite sample proves a release.

We also tried to sample, or refuse, only the characters that releases have moved before. For each of the eight steps between the nodes' root tables, from 60 to 78, we took the fewest characters whose removal leaves one order.
Of those 4,927, only 47 had moved in an earlier step, and every step moved some that had not. So that would have missed each release. Only a refusal of all text is sound, and that ends an everyday `ORDER BY`.

`TestALaterICUIsNotTrustedWithWhatItMayHaveMoved` shows the bug with the quotes.

**Closed** in 0.4.0. What nodes cannot verify is refused until the operator accepts it, and the expected failure is gone: see [server-libraries](../server-libraries.md).

Another developer (a model) checked this. The order under a later release is refused by name, which is a fix. A library that tells no release is still only sampled, and is listed with [known-37](known-37.md).
