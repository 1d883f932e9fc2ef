# A short new period of a time zone was never learnt

**How it showed.** Twenty new days of summer time gave local times that were an hour off.

**Cause.** Zones were compared every eight weeks, and only at a reload.

**Fix.** From last year to four years ahead they are compared every six days. A check beside the fence finds new files every ten minutes.

**Cost.** A survey reads about 60% more moments, and runs on the primary once in ten minutes.

**Test.** `TestAShortPeriodNearThePresentIsSeen`, `TestNewZoneFilesAreLearntWithoutAReload`.

**Open.** Until that check, results follow the old files, while new sessions follow the new ones. Replacing a file changes no catalog, and only a superuser may
read its time. The one sign is in the answers, and a survey of those takes about a second, so it cannot precede each commit. `TestNewZoneFilesAreLearntAtOnce` shows it.
