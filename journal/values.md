# How values are held

Topic: SQL and plans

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

## Rare cases, as of 0.4.0

- A column of a type that Fanlight does not know cannot be compared, grouped, ordered or given to an operator, but `money` and `oid` can be grouped, and `timetz` compared and ordered. It cannot go into JSON if it is an array, or has a JSON form of its own. A literal or a parameter of such a type is taken only if it is surely in the form that PostgreSQL prints, as `'{}'` is. `xml` cannot be cast to text, since the log leaves out its declaration. An array cannot be made of arrays of such a type, or of a domain over an array.
- Dates, times and intervals are read by PostgreSQL's rules. These forms are refused: `'now'`, `'today'`, `'tomorrow'` and `'yesterday'` (use `now()`), Julian days, the word `DST`, a POSIX rule for summer time, and ISO 8601's alternative format for intervals. So is what an older release reads in its own way: on 15, `+infinity` and fields with labels as in `y2001m02d04`, and before 17, stray words in an interval, an array literal with empty or uneven inner lists, and the `age` of an infinity.
- Functions that extract by a regular expression refuse a pattern that mixes greedy and lazy quantifiers,   and captures from repeated groups or from alternatives that may begin alike.
- Refused is `to_char` of a time with `CC`, `J`, `RM`, `SP` or `Y,YYY`, and of a number with anything but `FM`, `9`, `0`,   `,`, `.`, `G`, `D`, a leading currency symbol and a trailing `%`.
- Refused are `to_date` and `to_timestamp` with anything but `YYYY`, `YY`, `MM`, `DD`, `HH`, `HH12`, `HH24`, `MI`, `SS`,   `MS`, `US`, `AM`, `PM` and names of months and days.
- No variable, domain or computed row can take a bit string. A range type of the user's own must have no canonical function or other order, has no multirange, and cannot be grouped or ordered.
