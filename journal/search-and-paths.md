# Text search, ranges and JSON paths

## The problem

Policies and screens of real applications use `tsvector`, ranges, `jsonpath`, `digest`, `unaccent` and `pg_trgm`. All were opaque or
refused. Each has to give PostgreSQL's answer on releases 15 to 18, ranks to the last bit.

## How the values are held

| type | options | chosen |
|---|---|---|
| `tsvector`, `tsquery`, `jsonpath` | the printed text; a binary form | The text. Following a write parses nothing, sending is a copy, and a needed word is found missing by one substring search. A binary form was not built. |
| ranges | the printed text; a kind of their own | A kind. The text of a `tstzrange` depends on the zone and `DateStyle`, and `[1.0,2)` equals `[1.00,2)`, so text would need a conversion at every comparison, cast and aggregate. |

Old checkpoints describe these columns as opaque, and open as they did. A new description has another base, and the fence already
copies a table again for that.

A first run of three unseen applications wanted `ltree` in a policy and `hstore` inside JSON. Each got a kind: an `ltree` orders label by label, and
a record does not know its fields' types. Their functions are recognized by their extension and exact types, and are not in the built-in list. There
they would have made `'…' ? 'key'` ambiguous on the stand-in.

A `tsquery` as text loses whether `a & b & c` leaned left or right. No match or rank depends on that.

PostgreSQL's text of a `jsonpath` loses more: `(@.a - @.b).abs() < 2` and `@.a - @.b.abs() < 2` print alike. A policy is known only by
that text, so both are refused.

## Libraries

- **Snowball's stemmer** (`blevesearch/snowballstem`) is what 15 to 17 have. I expected 18 to have all of Snowball 3's changes (`university`, `pasted`,
  `geologist`), and planned a stemmer of our own. Asking the servers showed that it has one: `added` keeps its double letter. That is three lines.
- **`theory/sqljson`** was tried and left. It computes in floats and machine integers: `0.1 + 0.2` gave 0.30000000000000004, `1/3` gave 0, and
  `0.1 == 0.10000000000000000001` was true. Its tree hides a `like_regex`'s pattern, which our own engine needs. Ours runs on the text of a
  `jsonb` value, and builds no tree for a row.
- **`unaccent`** has three different sets of rules in four releases. They are recorded by asking each server for every character.

## Letters

The parser and trigrams ask the server's `iswalpha`, even in an ICU database, so the catalog got the database's `LC_CTYPE`. Go's Unicode 15
differed from glibc 2.36 on five of the characters of Unicode 11, and Unicode 17 differs from 15 on 33 more. Those and all later characters are refused, apart
from emoji, which are no letters either way. Another 25 marks are refused on my recollection of changes in Unicode 12 and 14, which I could not check.

## A generated column before release 18

Making the vector of 60 words takes 52 to 70 µs, for each row and each subscriber. Options:

| option | for | against |
|---|---|---|
| Store it in the node's rows | once for a node | The store would run SQL on every write, whether anyone searches or not. |
| Remember vectors by their texts | simple | A table that is larger than the cache gains nothing. A small one is kept, for one commit that many read. |
| Look for the query's words in the text first | no memory, and it also serves `to_tsvector(title) @@ q` on any release | Needs to know how a stem can differ from its word. |

The third takes 5.3 to 5.8 µs a row, with a query whose words few rows have. A stem is a start of its word, apart from six endings. A test checks that on generated words.
An inverted index, which would make a search a probe, was not built.

## What the comparison with PostgreSQL caught

- Where both sides of `|` are stop words, the wider gap counts. I had guessed that unequal gaps cancel.
- `$.**.a.abs()` forgets an error at the top level if errors are silent, and goes on below it.
- A range inside JSON follows `DateStyle`, though a date there does not.
- Each operand of a query had its own budget of steps, so a query could take 2,000 times the limit. The test of costly calls found that.
