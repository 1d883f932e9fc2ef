# Text search and JSON paths

Topic: SQL and plans

## The problem

Policies and screens of real applications use `tsvector`, `jsonpath`, `unaccent` and `pg_trgm`. All were opaque or
refused. Each has to give PostgreSQL's answer on releases 15 to 18, ranks to the last bit.

## How the values are held

| type | options | chosen |
|---|---|---|
| `tsvector`, `tsquery`, `jsonpath` | the printed text; a binary form | The text. Following a write parses nothing, sending is a copy, and a needed word is found missing by one substring search. A binary form was not built. |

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
[Sketches](search-sketches.md) later put an index on the same test.

## What the comparison with PostgreSQL caught

- Where both sides of `|` are stop words, the wider gap counts. I had guessed that unequal gaps cancel.
- `$.**.a.abs()` forgets an error at the top level if errors are silent, and goes on below it.
- Each operand of a query had its own budget of steps, so a query could take 2,000 times the limit. The test of costly calls found that.

## Carrying it over

All of the above was built in cc7ecc0e, 156 fixes before it was released. The figures above are from then. These parts had to change.

| part | in cc7ecc0e | now, and why |
|---|---|---|
| The catalog's types | A new base in the document, so each table with a `tsvector` was copied again, and an older node would meet a base that it lacks. | The document still calls them opaque, and `value.Type` translates. The rows are the same text either way, so no format changes. The price is that a column that is an array of them stays opaque. |
| A generated vector before 18 | Computed without a check. | Copies have since come to compare every computed column, and skipped `tsvector` as too slow. It is the usual way to search, so it is compared too. That costs the primary one `to_tsvector` for each row of a copy. |
| A configuration that is altered and restored | Rows written meanwhile would have been given other words than they store. | The versions of the configurations' rows are among a computed column's libraries, so that starts a copy, which compares. |
| `like_regex` | It followed `citext`'s folding. | It follows the database's letters for patterns, which now know their library's version. |
| Memory | A path of 8 KiB could compile 300 patterns of 4,096 instructions, and a cache held 2,176 such paths. | A path's patterns share one pattern's limit, and each cache has 288 slots, as that of patterns has 256. |

No function of these is on the whitelist of `plan.Harmless`, so no query calls one on a row that a policy or a view hides. `TestUnseenRowsLeaveNoTrace` draws them.

PostgREST's wrapper needed only `response.headers` and `response.status` to count as unset. That holds only where the subscriber names them. In a policy or a function
they are refused like any other custom setting.

## Rare cases, as of 0.4.0

- Refused are JSON paths with a method other than `type`, `size`, `abs`, `floor`, `ceiling` and `double`; with a variable, in an operator; with a   comment, a number that is not decimal, or an escape outside quotes or other than JSON's. So is arithmetic with a method or a filter at its end   that stands inside another expression, as in `@.a - @.b.abs() < 2`. PostgreSQL prints `(@.a - @.b).abs() < 2` the same way.
- Refused are more than 28 negations in a row, and a phrase that spans more than 16,384 words
- Refused is `ts_rank` of a query of seven words or more that has one both whole and as a prefix. PostgreSQL's sort decides that rank.
