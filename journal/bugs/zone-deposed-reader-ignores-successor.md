# A reader without the database ignored its successor

**How it showed.** A tester (a model) of partitions found it. The standby took over in 1 s, and the old reader's users got nothing for 17 s.

**Cause.** Only the database's answer or a long timeout ended a term, and a reader follows nobody.

**Fix.** A reader whose heartbeats have lapsed resigns on hearing a peer that leads at a later version. In the tester's script, its users now wait 1.1 s.

**Test.** `TestAReaderWithoutTheDatabaseFollowsItsSuccessor`.
