# A short new period of a time zone was never learnt

**How it showed.** Twenty new days of summer time gave local times that were an hour off.

**Cause.** Zones were compared every eight weeks, and only at a reload.

**Fix.** From last year to four years ahead they are compared every six days. A check beside the fence finds new files every ten minutes, counted across the node's
streams. Every ten seconds it reads `pg_timezone_names`, and surveys at once if a zone's present offset or abbreviation is not the catalog's.

**Cost.** A survey reads about 60% more moments, and runs on the primary once in ten minutes. The view took 18 ms in an open session of PostgreSQL 18 with 599 zones.

**Test.** `TestAShortPeriodNearThePresentIsSeen`, `TestNewZoneFilesAreLearntWithoutAReload`, `TestOnlyAZoneWithOtherClocksIsAstray`.

**Open.** Until those checks, results follow the old files, as the database's older sessions do, while new sessions follow the new ones. So the change has no position
in the log. Replacing a file changes no catalog, and only a superuser may read its time. The one sign is in the answers, and none can precede each commit:

- `pg_timezone_names` alone reads the files again in an open session, and it shows only the present.
- Any other moment takes a new session. One that hashed a single year of all zones, every six days, took 165 ms.

`TestNewZoneFilesAreLearntAtOnce` shows it.

Outside the six years around the present, a new period of under eight weeks can lie between two of the moments that are compared, and is then never learnt.
The files can only be sampled, and comparing all years every six days would ask about nine times as many moments. `TestAShortPeriodFarFromThePresentIsSeen` shows it.
