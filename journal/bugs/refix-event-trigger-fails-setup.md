# An owner's setup fails beside an ordinary event trigger

**Found by** a tester of [the fix of known-25](known-25.md), with another role's `public.round(float8, int)`, and with the printed script.

**Cause.** Any built-in's namesake took its schema off the trigger's path. The printed script had only the narrow first try.

**Fix.** Only names that the setup calls count. The narrow path is what a command asks for at its first try, and no longer the script's default.

**Cost.** The printed script does not guard against a namesake that is committed while it runs. Another role's operator still takes its schema off the path.

**Test.** `TestAnotherRolesFunctionOnTheEventTriggersPathIsNotCalled`.
