# A reload on a full server, or a renewed authority, stopped all delivery

**Found by** a review of 0.3.0 against public reports of incidents, by models.

**How it showed.** While an application held every free connection, a reload left every subscriber stale until a place came free: 17.8 s in a run of 16 s with four reloads.
After the file of `sslrootcert` was replaced, no node could log in until it was restarted.

**Cause.** At a reload the reader closed its pooled sessions, unless a test login had failed for its password. The application took their places. It also closed them, with no test, at any `ALTER ROLE` or
`ALTER DATABASE` that sets something. The root certificate and the password's file were read once.

**Fix.** Sessions stay after any failed test. They also stay if the test got the last place, since it has then only won a race. An open session takes up a reload, so the settings are read through that.
A change of a role's or the database's settings closes them only if it is for the nodes' own login and a plan could read it. An open session would then describe the old value.
Roots, and a password from `passfile` or a service's file, are read at each login.

**What failed first.** Keeping the sessions alone cost the reset `settings` at each reload. A new session has the server's time of the reload, but an open one has the time at which it took the reload up.
That was later than the lookout's, and so looked like a second reload. Now the lookout is asked again, and only a change of its own time counts.

**Cost.** One more statement at a reload, and the URL is read again at each login. In three runs the worst delay was 66 to 100 ms, with no reset.

**Limits.** A session keeps the zones and word lists that it has read, as the application's own do. The reader tries for a new one every 10 s, and then surveys the zones. The next audit compares the word lists.
A takeover, a copy, and a change such as `ALTER DATABASE … SET search_path` still wait for a free place.

**Test.** `TestAReaderKeepsItsSessionsOnAFullServer`, `TestSessionsAreRenewedOnlyIfTheServerHasRoom`, `TestAnOldSessionsTimeShowsOnlyASecondReload`, `TestAPasswordsFileIsReadAtEachLogin` and `TestLoginsGoAsWithLibpq`.
