# A short new period of a time zone was never learnt

**How it showed.** Twenty new days of summer time gave local times that were an hour off.

**Cause.** Zones were compared every eight weeks, and only at a reload.

**Fix.** From last year to four years ahead they are compared every six days. A check beside the fence finds new files every ten minutes, counted across the node's
streams. Every ten seconds it reads `pg_timezone_names`, and surveys at once if a zone's present offset or abbreviation is not the catalog's.

**Cost.** A survey reads about 60% more moments, and runs on the primary once in ten minutes. The view took 18 ms in an open session of PostgreSQL 18 with 599 zones.

**Test.** `TestNewZoneFilesAreLearntWithoutAReload`, `TestOnlyAZoneWithOtherClocksIsAstray`.

**Assumed.** New zone files count from the next reload or check. Until those checks, results follow the old files, as the database's older sessions do, while new sessions follow the new ones. So the change has no position
in the log. Replacing a file changes no catalog, and only a superuser may read its time. The one sign is in the answers, and none can precede each commit:

- `pg_timezone_names` alone reads the files again in an open session, and it shows only the present.
- Any other moment takes a new session. One that hashed a single year of all zones, every six days, took 165 ms.

## Short periods in other years

Outside the six years around the present, a new period of under eight weeks could still lie between two moments. Before 1970 and after 2045 any new pair of changes could.

The first plan was one slice of years in each check. That would find a period only after many checks, and the next survey, which knew only the built-in rules, would lose it again.
The cost turned out to be in the query and not in the sampling. For 1970 to 2045 at six days, in all zones of PostgreSQL 18, each timed once:

| query | time |
|---|---|
| each moment beside the one before, with a window function | 3.2 s |
| a sum over the offset and abbreviation, with one `to_char` | 0.8 s |
| a sum over the offset alone, which misses abbreviations | 0.6 s |

**Fix.** A survey confirms the known changes, and then compares one digest for each zone with what those rules give: every six days from 1970 to 2045. The ten-minute check
does so every three days from 1840 to 2128, a part at a time. A zone that differs is gone through finely. Surveys start from the rules that were last found, and so keep them.

**Cost.** On three busy cores, six alternating runs: the survey that holds up commits took 1.25 to 1.42 s, where it took 1.18 to 1.36 s. In quieter runs, before repeated moments were left out, it was 1.2 to 1.5 s against 1.0 to 1.2 s.
The ten-minute check takes 7 to 8 s where it took about one, or 1.3% of a core. A period of under three days could still be missed, and no zone has had one.

**Test.** `TestAShortNewPeriodIsFoundInAnyYearAndKept`, `TestTheDigestsOfKnownZonesFit`, `TestNewZoneFilesAreLearntAtAReload`.
