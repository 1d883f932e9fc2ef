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
