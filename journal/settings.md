# Settings

Topic: SQL and plans

## The problem

Answers were computed in UTC and with PostgreSQL's defaults, whatever the database said, and only `ALTER DATABASE` was
read. A policy on `taken::date` showed a row nine hours early in Tokyo. A policy on a setting that the application sets
for each request found it unset, and `IS DISTINCT FROM 'on'` then showed everything. The docs admitted both.

## Where the settings go

A function's `SET` clause can change the zone in the middle of a plan, and indexes and routes share derived columns by
their text. So the style is bound into each overload when planning, and becomes part of its name only if it changes
what that overload computes. A database with the defaults has the same plans as before. A session object at run time
would have needed neither, but then two roles' `at::date` would have shared one index.

Each overload declares the aspects that it depends on, and only those settings are looked up. A change of `DateStyle`
therefore leaves alone a query without dates. To catch a missing declaration, the comparison with PostgreSQL runs
every overload under eight sets of settings, also those that declare nothing.

Refusing the output styles was the first plan. Writing them took about 150 lines, which was less than explaining
what is refused.

## Reading the server's values

`pg_file_settings` needs a superuser. `reset_val` shows the configured value unless a startup parameter has replaced
it, and the nodes set eight that way. They now use `SET`. `source` describes the current value, so the description
resets the setting in a subtransaction to learn where the first came from, and rolls that back. A function's own `SET`
clause would not do: it restores only the settings that it names.

Custom settings cannot be listed at all. They are asked for by the names that stored text has. That also keeps a secret
that no policy reads out of the nodes' disks.

## Per-request settings

| where the mapping could live | why not |
|---|---|
| a node's flag | Nodes could differ, and a change would have no position. |
| `ALTER DATABASE … SET fanlight.claims` | From PostgreSQL 15 only a superuser may set a custom setting there. |
| a table in the schema `fanlight` | `check` takes any login, which could not read it. |

It is the schema's comment. An empty default counts as no value: applications set one only so that `current_setting`
does not fail before their server has set it.

## Zone rules

Two PostgreSQL builds on one machine disagreed on 126 zones: five or so recent changes, and Debian's inclusion of
history before 1970. No built-in copy can be right for both.

| way to learn the database's rules | time | added to the catalog |
|---|---|---|
| every zone, every three days | 20 to 23 s | 1.5 MB |
| check against one built-in edition, and do that only where it differs | 0.7 s, or 4.1 s on Debian's | 59 kB on Debian's |
| check against two editions | 0.5 to 0.6 s | 11 kB on Debian's |

Each is one run on a busy machine. The last is used. The built-in table is only a dictionary, and must never change.

## Days that are not 24 hours

`at > now() - interval '7 days'` was solved for `now()`, so a row left at its exact moment. With summer time the right
side is not monotonic: a row can leave and come back. Falling back to the rounded clock would have read the range again
every second. Instead the difference from the same shift in UTC is a clock of its own, which ticks once an hour in most
zones, and the rest is solved as before.

## Dates, intervals and citext

The first readers of dates and intervals had a grammar of their own, and the test skipped whatever they rejected. Random
joins of plausible pieces showed about 1,400 differences in 40,000 intervals, such as `'2 ago'` being accepted. Both now
cut and assign fields by PostgreSQL's rules, and the test compares errors too.

Stored `citext` folds all of Unicode, and a value compares without its type. A flag on the type would have changed
stored rows. So in a database whose locale folds otherwise, a plan converts the column to a kind of value that carries
its folding. Its probes are then on a derived column.

## The survey of time zones, as built

*From [the manual](../docs/reference/settings.md), as it stood at commit fe19db2b.*

Zones have the database's rules, and a node never reads its own zone files. The rules are files on the server that only
a superuser may open. So the reader asks what each zone's clocks show: on both sides of every change that is known from
IANA's releases 2025b and 2026c or from its last survey, and every six days from 1970 to 2045.
It goes through a zone that differs three days at a time, and finds each change to the second. This takes about a second. After a reload, a write in that time resets the queries that use a zone's rules, and delays no others.

It does that for the first copy, and whenever the server restarts or reloads its configuration. So run `SELECT pg_reload_conf()` after you install zone files.
It also checks every ten seconds whether a zone's present time has changed. Every ten minutes it checks all years from 1840 to 2128,
every three days, which takes about 1% of one of the server's cores. No zone has had a shorter period.

The stand-in has the rules of 2026c.

## Rare cases, as of 0.4.0

- PostgreSQL cannot list the defaults in a server's configuration, so nodes ask for each name that is mapped or that stands in a policy, view or function. If only a subscriber's own SQL has a name under one of your patterns, a token without that claim is refused until you map the name too. Under `request.jwt.claim`, such a name, or one that is not ASCII, is taken to have no default in the server's configuration.
- A setting cannot be both mapped and fixed, but a fixed one is excepted from a pattern such as `app.*=*`.
- A comment on the schema `fanlight` maps nothing. If it gives a mapped setting another claim, that mapping stops counting, and the setup asks for `--setting`.
- These values refuse the queries that they bear on: `array_nulls = off`, `standard_conforming_strings = off`, `timezone_abbreviations` other than `Default`, an `lc_numeric` or `lc_time` that `to_char` would follow, and `plpgsql.extra_errors`. A `role` or `restrict_nonsystem_relation_kind = view` refuses all of a role's queries. The text of a range, a composite value or `money` is refused if a setting would change it.
- For a mapped setting, the default of any role that can log in counts, since the application's server may use that login. That of the token's own role prevails.
