# Settings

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

## The rules for custom settings in full

This is the detail that the manual leaves out, as it stood at commit 09c8dded.

A subscription has the settings that a login of its role would have. The first of these that gives a value wins:

1. a `SET` clause of a function that the expression is in
2. `ALTER ROLE … IN DATABASE … SET`, then `ALTER ROLE … SET`
3. `ALTER DATABASE … SET`, then `ALTER ROLE ALL SET`
4. the server's configuration

If a token lacks the claim, or has it as `null`, the outcome depends on the setting's default. That of any role
that can log in counts, since your server may use that login. The default of the token's own role prevails.

| the role's, database's or server's default | outcome |
|---|---|
| none | The setting is unset. So for one that subscribers must never have, such as `app.bypass_rls`, name a claim that no token has. |
| empty | It is empty. |
| any other | The subscription is refused with `0A000`. The default may be another tenant, and a policy that counts on it may show too much for `NULL`. Give such tokens the claim, remove the default, or give their role an empty one, as with `ALTER ROLE anon SET app.tenant_id = ''`. |

PostgreSQL cannot list the defaults in a server's configuration, so nodes ask for each name that is mapped or that stands in a policy, view or function.
If only a subscriber's own SQL has a name under one of your patterns, a token without that claim is refused until you map the name too.
Under `request.jwt.claim`, such a name, or one that is not ASCII, is taken to have no default in the server's configuration.

If a default is meant for every subscriber, and your server never sets another value, say so:
`fanlight setup --db "$DATABASE_URL" --fixed-setting app.region`. Repeat the flag for each setting. Each role then has the value of its login.
A setting cannot be both mapped and fixed, but a fixed one is excepted from a pattern such as `app.*=*`.

| a name with a dot that is not mapped | outcome |
|---|---|
| is not declared fixed | It is refused, also with `missing_ok`. Your server may be setting it, so neither its default nor `NULL` is safe. |
| is fixed, and is named in a policy, view or function that calls `current_setting`, or calls a function that passes a name to it | That text reads the value. The subscriber's own SQL cannot, even as a function's argument, since it may be a secret. |
| is fixed, and nothing names it | It is refused. The value never leaves the database. |
| is fixed, and the role has no value for it | It is refused. That is always so on the stand-in, which has no defaults. |

`fanlight setup` and `fanlight check` list as `undecided` each setting that a policy, view or function names and that is neither
mapped nor fixed, and each mapped one that has a default.

Each run with `--setting` or `--fixed-setting` replaces that whole list, a run without keeps it, and `none` empties it. The lists are
in the database, so all nodes change over at one position, and `fanlight check` and `explain` read them too. They also take both flags,
for a database that is not set up. [A restore does not take them back](../docs/operations/backups.md). If they are lost, as with the whole
database, queries that read those settings are refused.

A comment on the schema `fanlight` maps nothing. If it gives a mapped setting another claim, that mapping stops counting, and the setup asks for `--setting`.

## Values that are refused

This is the detail that the manual leaves out, as it stood at commit 09c8dded.

A refusal is `0A000` with the setting's name, and affects only the queries that the setting bears on.

| setting | followed in | refused |
|---|---|---|
| `search_path` | every name. If PostgREST adds a schema to the path, such as `extensions`, add it here too. | a name that [an extension off the path](../docs/reference/settings.md#extensions-off-the-search-path) would take |
| `TimeZone` | casts, literals, parameters, arithmetic with days and months, `extract`, `date_trunc`, `to_char`, `current_date`, text and JSON | a POSIX rule for summer time, such as `CET-1CEST,M3.5.0,M10.5.0/3` |
| `DateStyle`, `IntervalStyle`, `extra_float_digits`, `bytea_output` | input, and casts to text and JSON | |
| the five above, and `lc_monetary` | | the text of a range, a composite value, a geometric value or `money` that the setting would change |
| `row_security`, `transform_null_equals`, `plpgsql.variable_conflict` | everything | |
| `array_nulls = off` | | `NULL` in an array literal |
| `standard_conforming_strings = off` | | a backslash in a string constant |
| `timezone_abbreviations`, other than `Default` | | a zone's name without a slash, other than UTC's |
| `lc_numeric`, `lc_time` | | `G`, `D` and `TM` in `to_char`, unless the locale writes them as `C` does |
| `default_text_search_config`, the thresholds of `pg_trgm` | [searches](../docs/reference/search.md) | a configuration other than `simple` and `english` |
| `plpgsql.extra_errors` | | PL/pgSQL functions |
| `role`, `restrict_nonsystem_relation_kind = view` | | all the role's queries |

`current_setting` of any of these is refused, apart from `role`. A function may also set what only tunes planning,
memory, timeouts or logging. Any other `SET` clause is refused, and so is one that only a superuser may make, such as
`plpgsql.variable_conflict`, unless the function runs as one.

The server's configuration is read through the nodes' own login. Don't set any of these for that role or in its URL:
they would hide the server's value, and the queries that need it would be refused. If they are hidden from the login
that you give to `fanlight check`, it assumes PostgreSQL's defaults.

Nothing shows whether the server's configuration had other values just before a reload, a restart or a promotion. So if rows were being written, the
reset `settings` goes to each query to which another value could give other rows. Such a query reads the time zone, converts a date, an interval or an array from text,
or has a name that another search path could give another meaning. A value that would only have made it fail does not count.

Zones have the database's rules, and a node never reads its own zone files. The rules are files on the server that only
a superuser may open. So the reader asks what each zone's clocks show: on both sides of every change that is known from
IANA's releases 2025b and 2026c or from its last survey, and every six days from 1970 to 2045.
It goes through a zone that differs three days at a time, and finds each change to the second. This takes about a second. After a reload, a write in that time resets the queries that use a zone's rules, and delays no others.

It does that for the first copy, and whenever the server restarts or reloads its configuration. So run `SELECT pg_reload_conf()` after you install zone files.
It also checks every ten seconds whether a zone's present time has changed. Every ten minutes it checks all years from 1840 to 2128,
every three days, which takes about 1% of one of the server's cores. No zone has had a shorter period.
