# A restart reset the readers of a table whose namesake they could not read

**Found** by the recorder, as D2a, which had been put down to [known-24](known-24.md). In one run, a restart reset one query and two crashes reset those on one other table. So it was not the doubt of everyone.
The recorder makes tables of the same names in another schema, with no grant. Supabase's `auth.users` does the same to an application's `users`.

**Cause.** The doubt of [a reload](../reloads.md) lists each name that two relations have, since another search path could lead to the other one. It did not ask who may read that.

**Fix.** It also lists, for each such name, the roles that may read more than one of those relations. For anyone else another path could only fail the query, which never counted.
A plan records the role that reads each name, which may be a definer's owner. The first version took any role of the plan, so one definer's function in a policy brought the reset back. An earlier release ignores the list.

**Why it misses no change.** The name still counts for everyone if any part of it is in doubt, since it may then have had other grants. So it does where a use takes no privilege, as `%TYPE` does, or a handler catches the failure.
A sequence's grants are not described, so it counts as readable.

**It assumes** that a relation which the role may not read gives a query nothing. A subquery that PostgreSQL folds away is not checked, and could lend its type.

**Tests.** `TestAReloadConcernsJustThoseWhomAnotherSettingGivesOtherRows` asks PostgreSQL, now also with grants on a column, to a group and to a definer. `TestADoubtOfTheServersSettingsSparesARelationWithoutNamesakes` has the joined doubts.
