# `now()` stayed in the future after the database's clock was set back

**Showed.** After one second of a clock that was a day ahead, `USING (due <= now())` showed rows that were not due, also after a restart.

**Cause.** The time was the greatest of all commit times, and checkpoints kept it.

**Fix.** It follows a commit that is more than a second earlier. That commit reshapes every table, and every subscription gets a new window, also one that reads no table, since windows only wait for later times. Smaller steps back are commits out of order, and the time stands still through them.

**Cost.** One recomputation of all results for each such step. Subscribers get the difference as an ordinary update.

**Test.** `TestTheTimeFollowsAClockThatIsSetBack`, `TestResultsFollowAClockThatIsSetBack`. `TestRetention` had asserted the old time.
