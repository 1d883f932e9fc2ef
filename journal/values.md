# How values are held

Every row change decodes, compares and prints values, so those paths must not allocate. Timings are
from `BenchmarkHotPaths` and `BenchmarkAccumulators`, on a busy 32-core machine.

## numeric

A coefficient that fits 64 bits is held with its scale. A larger one is held as decimal digits rather
than as `big.Int` bytes, because ordering, keys, rounding and printing then need no arithmetic.
Arithmetic on large numbers pays for a conversion instead: reading two numbers of 131,072 digits and
failing to multiply them took 60 ms.

Comparing different scales first went through keys, at 59 ns. `price > 5` does that on every row, so
both sides are now brought to one scale when they fit, at 7 ns.

The first `AppendKey` was recursive for arrays, which made every caller's scratch buffer escape: hashing
a float allocated. The recursion now has a buffer of its own, and a test counts allocations.

## jsonb

It is held as its normalised text, not as a binary tree. Sending it is a copy, `->` is a substring,
and one scanner serves `json` too. The price is that `->` scans, and that ordering and `@>` parse a
tree first. Scanning level by level for those would be quadratic in the depth. A binary form was not built
or measured.

`json` got a kind of its own, because a record does not know its fields' types, and `row_to_json`
must embed a `json` field rather than quote it.

## Aggregates

An aggregate must give the same result whatever was added and removed before, or nodes would differ.

| aggregate | state | one Add and one Remove |
|---|---|---|
| `count` | a counter | 4 ns |
| `sum(int4)` | a counter and a sum | 4 ns |
| `sum(numeric)` | a subtotal for each scale, since the result's scale follows the rows present | 22 ns |
| `sum(float8)` | an exact binary fraction | 87 ns |
| `max(int8)`, among 1,000 | sorted runs of at most 64 values, each behind a 64-bit rank | 172 ns |

Before the rank stood beside each value, and with runs of 128, `max` took 430 ns. A running float sum would be cheaper, but after 1e300 comes and goes it has lost everything else.

## Wrong guesses that the comparison with PostgreSQL caught

- `date_part` is not `extract` cast to a float. It adds in floats, and gives 59.424474000000004.
- The scale of `10000 ^ 0.5` depends on how an eight-digit estimate of its logarithm rounds.
- `[[:upper:]]` matches any letter when case is ignored, Chinese ones included.

## Rare types, collations and forms

This is the detail that the manual leaves out, as it stood at commit e7ae40fa.

A column of any other type, such as `inet`, `timetz`, a range of your own or an array of `tsvector`, can be selected and cast
to text. It cannot be compared, grouped, ordered or given to an operator. It cannot go into JSON if it
is an array, a composite type, or has a JSON form of its own. A composite value cannot
be tested for NULL. A literal or a parameter of such a type is taken only if it is surely in the form that PostgreSQL prints,
as `'10.0.0.1'` and `'{}'` are. `xml` cannot be cast to text, since the log leaves out its declaration. An array cannot be made of arrays of such a type, or of a domain over an array.

The text of `regclass`, its kin and `aclitem` changes when an object is renamed, and the log does not show that. Such a value, or
one that holds it, can only be counted or tested for NULL.

Dates, times and intervals are read by PostgreSQL's rules. These forms are refused: `'now'`, `'today'`, `'tomorrow'` and
`'yesterday'` (use `now()`), Julian days, the word `DST`, a POSIX rule for summer time, and ISO 8601's alternative format
for intervals. So is what an older release reads in its own way: on 15, `+infinity` and fields with labels as in `y2001m02d04`, and
before 17, stray words in an interval, an array literal with empty or uneven inner lists, and the `age` of an infinity.

| collation | order of text |
|---|---|
| `C`, `POSIX`, `C.UTF-8`, the builtin provider | Always supported. |
| ICU, for a language with an optional script and region, such as `en-US` or `sv` | Supported from a built-in table of the database's release of ICU, from 60 to 78. Text is refused if it has a character whose place is not known: before 60, any beyond ASCII; under 62 and 63, those that are newer than 60 and five rare ones; after 78, those that 78 lacks, while the others keep their order of 78. Refused if the locale has keywords (`-u-…`, `@…`) or changes more than the weights of characters, as `fr-CA`, `da`, `ru`, `ja` and `zh` do. |
| libc, such as `en_US.UTF-8` | Supported if the locale is installed on every node, and both the nodes and the database have glibc 2.28 or later. Run the same release on both for `ar_SA`, `ber_DZ`, `cv_RU`, `kab_DZ`, `lv_LV`, `or_IN`, `sl_SI`, `th_TH` and Swedish: across a release that changed them they are refused, Swedish only for text with a `w`. If the releases differ and one is past 2.43, so is a character that the node's locale does not list. |

An expression's collation is derived as in PostgreSQL, also through functions, and two that conflict give `42P21` or `42P22`.

Text under a nondeterministic collation can be selected, tested for NULL and put into JSON, and nothing
else. Otherwise equality never depends on the collation. Ordering rows whose fields are not known needs a collation of the first
kind. Changing case is refused in Turkish, Azerbaijani, Lithuanian and Greek locales.

Classes such as `\w`, `\s` and `[[:punct:]]`, and the boundary `\y`, follow the collation's library and its version of Unicode.
They fail with `0A000` on a text with a character whose class is not known:

| library | characters that fail |
|---|---|
| glibc 2.26 to 2.43, ICU 60 to 78, the builtin provider, and the locale `C` | None. |
| A later release | Those that Unicode 17 does not assign. |
| A server with no libc locale beyond `C.UTF-8`, which does not tell its release | Also those that were added or reclassed after Unicode 10, where that changes the class. |
| An earlier release, another C library such as musl, and libc locales of Ethiopia and Eritrea | Beyond ASCII: spaces for `\s`, digits for `\d`, digits, vowel signs and unusual or newer letters for `\w`, `\y` and classes of letters, and all for `print`, `graph` and `punct`. |

- **Regular expressions** with back references, lookaround, `\m`, `\M`, `\Y`, collating elements or embedded options other than a
  leading `(?i)`. Functions that extract also refuse a pattern that mixes greedy and lazy quantifiers,
  and captures from repeated groups or from alternatives that may begin alike.
- **`to_char`** of a time with `CC`, `J`, `RM`, `SP` or `Y,YYY`, and of a number with anything but `FM`, `9`, `0`,
  `,`, `.`, `G`, `D`, a leading currency symbol and a trailing `%`.
- **`to_date` and `to_timestamp`** with anything but `YYYY`, `YY`, `MM`, `DD`, `HH`, `HH12`, `HH24`, `MI`, `SS`,
  `MS`, `US`, `AM`, `PM` and names of months and days.
- **JSON paths** with a method other than `type`, `size`, `abs`, `floor`, `ceiling` and `double`; with a variable, in an operator; with a
  comment, a number that is not decimal, or an escape outside quotes or other than JSON's. So is arithmetic with a method or a filter at its end
  that stands inside another expression, as in `@.a - @.b.abs() < 2`. PostgreSQL prints `(@.a - @.b).abs() < 2` the same way.
- **`format`** with `%I`.
- **`ln`, `log`, `exp` and `power`** of `numeric`, for a result within a millionth of a last digit of where rounding turns.
  PostgreSQL's own approximation decides that digit.
- **`strpos`, `replace`, `split_part` and `translate`** on `citext`.

`TestAgainstPostgres` in `internal/sql/builtin` draws arguments for every overload, cast and
comparison, and compares the type, text or SQLSTATE with a real PostgreSQL 18. `TestStylesAgainstPostgres` does
that under other settings, and with random dates and intervals, well formed or not. `TestSearchAndPathsAgainstPostgres` generates
documents, queries and paths on any release. `-draws` and `-seed` make a longer run:

`TestOverloadsAgainstPostgreSQL` in `internal/sql/planner` calls every operator and listed function with operands of mixed types,
domains among them. `-calls 2500` makes it nearly exhaustive for two operands. `internal/sql/resolve/builtin.txt` lists all that
each release has built in. To add a release, run that package's test on it with `-record`, and raise `resolve.Newest`.
