# A reload that resets only those whom a setting could concern

Topic: Following PostgreSQL

**Problem.** A reload, a restart or a promotion amid writes reset everyone: the promise check counted about 1,400 such resets in a run. A reload also held every commit for over 2 s,
for a survey of the time zones. Nothing counts reloads, so one that changed nothing looks like the second of two, between which any setting may have had any value.

| Option | Outcome |
|---|---|
| Compare the settings before and after | Leaks when one was changed and changed back. |
| Doubt the names of all settings | Resets everyone still, since every plan looks up `search_path` and `row_security`. |
| Plan every query again under other settings | There is no finite list of values, and 5,000 texts take 19 s to plan once. |
| **Have planning note whether any other value could give other rows** | Chosen. |

## Design

The doubt still says `Everyone`, and `Only` narrows it. A node that ignores that field resets more, so no format changed.

- **A setting** counts where planning reads it, unless the role or an enclosing function has a value of its own.
- **The search path** counts for a type or collation that two schemas have. For a function or an operator, the choice is made again on every path over the schemas that have its name.
  The bare name would not do: with `citext` installed, every `=` has a namesake.
- **Relations' namesakes** are listed in the doubt, and not found by planning, because a plan may outlast a new table that is off its path. One that has gone meanwhile shows as a doubt of its own.
- **The zones** are surveyed beside the fence. A write that passes meanwhile starts a doubt of those who use a zone's rules. Until the survey ends, the logged stamp shows the reload as unseen, so the next reader surveys too.
  Letting those writes pass under the old rules would have reset nobody, but would have broken the promise that new files count from the reload.

## What it assumes

- **A value that only makes a query fail is no other answer.** `row_security = off`, or a path without the table's schema, may have held for a moment. The subscriber then keeps steps that its policies allow, where it could have got an error.
  Counting those would reset nearly everyone. They do count inside a function with an `EXCEPTION` clause, which turns the failure into another answer. A value that stays is a difference between two catalogs, and acts as before.
- The same goes for a server's default for a setting that is mapped to a claim, since Fanlight would refuse the token and never use that default. Supabase's `auth.uid()` reads such a setting.
- A plan is made again when a function, operator, type or collation of a name that it used comes or goes.

## Results

A reload holds commits for 63 to 90 ms in the fence's test rig, on two busy cores. Of that, 50 ms is describing the settings in a new session. The survey, which took 1.0 to 1.1 s more, holds none.
The promise check held, with no violation, through two each of restarts, crashes and reloads under its default load.
Tallyhouse has no reset at a reload, a restart, a switchover or a failover: see [database-events](database-events.md).

**Left.** `ALTER DATABASE … SET` also fixes a value, but the catalog does not tell that from the server's. Planning notes a setting for a type, and not for a value: `'{1}'::int[]` counts for `array_nulls`.
With a login that may not read `pg_authid`, a restart still resets readers of tables with row security, [for another reason](bugs/upstream-6.md).

**Tests.** `TestAReloadConcernsJustThoseWhomAnotherSettingGivesOtherRows` asks PostgreSQL 47 queries under 17 settings, and wants a plan concerned exactly if its rows differ under one.

## Trying to break it

**The decoy's rows after the path was changed back.** `TestAServerSettingThatIsChangedAndChangedBackLeaksNothing` failed so once on slow cores. We suspected a lost second reload, and were wrong.
The node had taken up the first, and the subscriber held the decoy's rows, rightly, at the log's end. The second reload logs nothing, so the test's wait for that position ended at once.
No node can close that gap, and [the guarantees](../docs/reference/guarantees.md) allow either value between two writes. The survey had hidden it, by holding commits until the second reload was over.

With a pause before the second reload, 720cfd48 kept the old rows for 2.9 s and this design for 0.6 s, once each on busy cores. Neither did in the 22 rounds with a write after that reload.
So the test's running node now gets such a write. `TestAReloadHoldsFromTheNextWriteAndArrivesWithoutOne` always lets the subscriber reach the log's end first.

**Three plans missed a note.** About 130 more expressions were compared with PostgreSQL under the 17 settings. Those with ranges, points, cubes and `hstore` were right.

- `json_to_record` read an array that is given as a string without asking for `array_nulls`. That was a wrong answer without any reload too.
- A function that sets one half of `DateStyle` counted as setting both.
- The choice of an operator was remembered from outside an `EXCEPTION` clause, so its use inside one noted nothing. This was found by reading.

A view, table, function, operator or domain that got a namesake after the subscription began leaked nothing, whether that stayed or was dropped unseen.
A namesake that is not followed, such as a materialized view, was not counted at first. [It is now](bugs/known-24.md).

**The audit called every result wrong** if its own login had a `search_path`, which hides the server's. Its planner then refused all queries.
`TestBenchFailsWhenResultsAreWrong` passed only when the one query that it falsifies was among the 20 faults that are logged, in 2 runs of 3.
The audit now assumes PostgreSQL's defaults, as `fanlight check` does, and the test wants no other fault.

## Rare cases, as of 0.4.0

- A new primary's first writes do not count, unless it reloads or restarts before a reader has reached it. If a superuser ran the setup, a reload's time is 0.2 s once a file has been edited.
