# Plans counted towards no limit

**Found by** a review of 5b3f869, by models.

**How it showed.** 2,174 subscriptions with long `IN` lists kept 1,149 MiB under `--max-windows-mib 512`. The cache kept as much after their clients had gone, and each entry kept its whole catalog.

**Cause.** A plan had no size, and the cache was bounded by entries.

**Fix.** A plan's size is estimated from its text and its planning's steps: 20 bytes a step, and four times that with alternatives. The heap had 4 to 19 a step for large plans, and 71 for a join with its 12 plans. Live plans may take as much as `--max-windows-mib`, and one of over 128 KiB starts only below a quarter of that. The cache holds 96 MiB, for the 8 catalogs that were last used.

Plans are shared, so each counts for the user who asked for it first, or for the connection of a visitor. Without that, one user could take the quarter that large plans have. One who has more than a sixteenth of the bound adds no plan once all take an eighth. An idle node thus gives a user an eighth, so a resume may take that much while the node is below its bound. A tester (a model) found that it was refused.

**Cost.** A replay across more than 8 migrations plans again at each. A user still counts for a plan that only others hold.

**Test.** `engine`'s `TestThePlansOfLiveSubscriptionsAreBounded`, `TestOneUsersLongQueriesLeaveRoomForAnothers`, `TestAResumeGetsTheRoomForPlansThatAnIdleNodeGave`, `TestTheCacheOfPlansIsBoundedInBytes` and `TestTheCacheOfPlansLetsOldCatalogsGo`.
