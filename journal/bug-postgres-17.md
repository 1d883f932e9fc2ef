# A short new period of a time zone was never learnt

**How it showed.** Twenty new days of summer time gave local times that were an hour off.

**Cause.** Zones were compared every eight weeks, and only at a reload.

**Fix.** From last year to four years ahead they are compared every six days. A check beside the fence finds new files every ten minutes.

**Cost.** A survey reads about 60% more moments, and runs on the primary once in ten minutes.

**Test.** `TestAShortPeriodNearThePresentIsSeen`, `TestNewZoneFilesAreLearntWithoutAReload`.
