# edge-14: the Go client went back to the former user

**How it showed.** `SetToken` gave bob's token while `RefreshToken` was fetching ann's. Ann's then arrived, and the connection had her rows again.

**Cause.** `refreshToken` set whatever it got. The TypeScript client did too, if bob's token had been refused meanwhile.

**Fix.** Both count how often a token was set, and drop a fetched one if that count has moved.

**Cost.** Nothing.

**Test.** `client`'s `TestALateRefreshDoesNotUndoSetToken`, and `clients/js/test/token.test.ts`.
