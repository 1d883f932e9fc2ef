# A node stayed ready while most of its users waited for their resumes

**Found by** a tester (a model), on real nodes.

**How it showed.** 500 users of a killed node resumed on another, at 160 ms each. Most were stale for over 50 s, and that node passed `/readyz` throughout.

**Cause.** A node's lag counted only users who follow the log.

**Fix.** A resume's time since its arrival counts as the lag of the latest users: a sixteenth of all, and at least eight distinct ones. Those who have gone or who read slowly are left out, so that no client makes a node unready by itself. It does not count in the lag by which a node holds work back, which would slow the very resumes that are late.

**Cost.** A node whose resumes wait over 10 s is overloaded, so it sends clients to calm peers if it has any.

**Test.** `TestManyUsersLateResumesAreLagUntilTheyAreCurrent`.
