# A rolling upgrade from 0.2.0 reset everyone

**Found** by a tester of the operator's tools. A plain table's reader got the reset `schema`, and missed 4 of 124 steps.

**Cause.** 0.2.0 did not describe the database's `LC_CTYPE`, and a difference there bears on everyone.

**Fix.** A missing one is no difference, since a database cannot change it. Other new fields differ by name, and still reset the users of those names once: an older description of them is not to be trusted.

**Wrong guess.** That upgraded nodes may already have given other results without that fact, so that the reset had to stay. Only searches read it, and they are refused without it.

**Test.** `TestAnUpgradeDisturbsNobody`.
