# Ranges, and the types of extensions

Topic: SQL and plans

## The problem

Of five applications that were tried, bookings failed on `slot && tstzrange(…)`, a hierarchy on `ltree`, "technicians near this job" on PostGIS and `earthdistance`,
and two similarity searches on pgvector. All those types were opaque: tables held their text, and nothing could compute with it.

## How to hold them

| option | verdict |
|---|---|
| A kind of value for each, in the tables, as cc7ecc0e did | It changes the catalog document and the rows. Each such table would be copied again at an upgrade, and a node of 0.2.0 could not read the log. |
| Text everywhere | Wrong for ranges. `[1.0,5)` equals `[1.00,5)`, and the text of a `tstzrange` follows the time zone. |
| **Text in the tables. A plan reads a range when it uses one** | Chosen. No format changes. It costs a parse at each use, and `slot = $1` probes an index on an expression. |

The extensions' types stay text in plans too, since their output loses nothing. They also stay opaque types under their schema's name. So the catalog's own
signatures choose each overload, privileges and search paths apply as they did, and clients see the same column types. A function is looked up by its extension,
its name and its types. Its name in a plan starts with the extension's: the planner knows `?`, `->` and `-` by name, and would have taken `hstore`'s `?` for that of `jsonb`.
So none of them is harmless, and none runs before a policy. `path <@ $1` adds `starts_with`, which is harmless, and gives the probe.

This assumes that an opaque type with one of those names is the extension's. Only the reading of literals rests on that.

## The last digit

- **PostGIS** rounds a spheroid's distance to 10 nm, and a double near 10,000 km is spaced at 2 nm, so an error in the last place shows. The ports of Karney's method to Go use Go's
  own trigonometry, which differs from glibc's. So `geodesic` is written here, on the C library. All 7,744 pairs of the test's 88 rows agree with PostGIS 3.4.3 and 3.6.3, poles and antipodes included, and 3.3.2 prints the same.
  Two guesses were wrong: the flat distance is a square root and not `hypot`, and points within 5e-14 radians are at distance zero on the spheroid too.
- **pgvector** is compiled with leave to reorder sums of reals, so it has no one answer. We read the order from conda-forge's 0.8.1: eight fused lanes, then four, then single elements. With that,
  768 random pairs of 1 to 1,536 dimensions agreed in each of three measures. The committed test uses numbers whose sums are exact, so that another compiler does not fail it.
- **`earth()`** may be replaced for other units, and stays the extension's. The catalog now describes it as replaced unless it has the usual radius.

## Hidden rows

A policy's error loses its whole message only if it is a data exception. The refusal of a text that could not be read as an opaque type quoted that text, so `code::inet` in a policy could show
a hidden row's value. Those refusals now quote nothing.

A tester (a model) found that others still did: of a time zone, a template, an encoding or the options of `ts_headline`, and also the error for a missing variable of a JSON path.
Dropping those messages whole would leave a policy's author without the name of what is refused. So they put a value in single quotes, by `value.Literal`, and a policy hides that part.
A refusal still names a construct from a fixed list, such as a flag of a regular expression. `TestPolicyErrorQuotesNoHiddenValue` has the cases.

## Time

No limit interrupts a single call, and one cast of 15 MB of `text[]` to `lquery[]` took 12 s on a shared core. Each element was within its own bound. Such an array now has the bound of a single text, 1 MiB.

## Not built

An index for distances. A commit already costs only its rows, and a first result costs the rows that the other probes leave. Shapes other than points, and `&&` with a box, are refused.
