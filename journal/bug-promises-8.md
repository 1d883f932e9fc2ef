# Resets where nothing that the query depends on has changed

**How it showed.** With changes of several kinds in one span, every reset had the reason `schema`. `TRUNCATE`, an unrelated setting, a reload amid writes and an outage under an owner's login reset subscriptions too.

**Cause.** `Doubt.Join` kept one reason. The others guard against a change that was undone unseen.

**Fix.** A doubt keeps each name's reason. The others are open: a catalog row's new version does not show how many lay between, since an update in the same page leaves no index entry, and nothing counts reloads.

**Cost.** None.

**Test.** `TestAJoinedDoubtGivesEachSubscriptionItsOwnReason`. `fence/open_test.go` shows what is open.
