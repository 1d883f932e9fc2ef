# In Kotlin, a ZonedDateTime was no parameter

**Found by** a tester of the Kotlin and Go clients (a model).

**Cause and fix.** Its text ends in the zone's name, which gave `22007`. It is sent with its offset alone. `Duration` and `Period` are taken too, as the comment promised.

**Test.** `parameters` in Kotlin's scenario.
