# Ordering text as the database does

Topic: SQL and plans

Windows compare bytes. So a collation must become a sort key whose byte order is PostgreSQL's order,
on every node, or the query must be refused.

The test sorts 20,000 short texts (about 12,000 distinct) from small alphabets in PostgreSQL 18, so
that many tie at the first levels, and counts neighbours whose keys are out of order.

## ICU

| option | why not, or result |
|---|---|
| Link ICU | Every build and node would need it, and nodes with different releases could disagree. Not tried. |
| `golang.org/x/text/collate` | Its tables are of Unicode 6.2, so newer characters, many emoji among them, have no weights. Not tried. |
| Weights dumped from ICU 78 into the binary | 0 out of order in 12 locales. The file is 869 kB. Chosen. Those of eight earlier releases are built in too, as `bug-sql-9.md` explains. |

The lookup is the longest listed sequence. It does not implement a contraction that skips a combining
mark, and fails on such text: up to 30 of the texts in four locales, and none in `en-US`. Locales that set
more than weights are refused by name.

## libc

The first guess was that `strxfrm_l` gives the answer. It left 158 of 12,336 texts out of order in
`en_US.UTF-8` on glibc 2.36. The second guess was that only exotic characters were to blame. But plain
ASCII differs too: `strcoll` puts `1 B1a` before `1b1A`, and `strxfrm` puts it after. PostgreSQL calls `strcoll`.

Calling `strcoll` in each comparison would put cgo and a collation into `value.Compare`, and indexes
would have no key. The differences turned out to be regular enough to put into the key instead:

| step | out of order, of 12,137 |
|---|---|
| At the second level, drop the last element but one of a backward run that a letter follows | 36 |
| Treat each byte of an unlisted character, such as Hangul, as an element; replace rather than drop, so that no new contraction forms | 11 |
| After weightless letters, such as Chinese ones, read the run from that many places earlier | 0 |

These are faults of glibc, and a later release may mend them. So each locale is checked against the
node's own `strcoll` when it is first used, and refused if the keys disagree. The cost of this choice
is that the locale must be installed on the nodes.

## Characters whose class is not known

*From [the manual](../docs/reference/functions.md), as it stood at commit fe19db2b.*

They fail with `0A000` on a text with a character whose class is not known:

| library | characters that fail |
|---|---|
| glibc 2.26 to 2.43, ICU 60 to 78, the builtin provider, and the locale `C` | None. |
| A later release | Those that Unicode 17 does not assign. |
| A server with no libc locale beyond `C.UTF-8`, which does not tell its release | Also those that were added or reclassed after Unicode 10, where that changes the class. |
| An earlier release, another C library such as musl, and libc locales of Ethiopia and Eritrea | Beyond ASCII: spaces for `\s`, digits for `\d`, digits, vowel signs and unusual or newer letters for `\w`, `\y` and classes of letters, and all for `print`, `graph` and `punct`. |

A library that tells no release, or a later one, must also class and order a small sample as the known ones do. Otherwise it counts as an earlier release.

## Rare cases, as of 0.4.0

- Under ICU, text is refused if it has a character whose place is not known: before 60, any beyond ASCII; under 62 and 63, those that are newer than 60 and five rare ones; after 78, all unless you accept its collations, and then those that 78 lacks.
- Run the same release of glibc on the nodes and the database for `ar_SA`, `ber_DZ`, `cv_RU`, `kab_DZ`, `lv_LV`, `or_IN`, `sl_SI`, `th_TH` and Swedish: across a release that changed them they are refused, Swedish only for text with a `w`. If the releases differ and one is past 2.43, so is all text unless you accept its collations, and then a character that the node's locale does not list.
