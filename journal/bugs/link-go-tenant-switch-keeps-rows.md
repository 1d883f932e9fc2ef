# In Go, another tenant's token left the last one's rows during an outage

**Found by** a tester of the clients (a model).

**How it showed.** The node was killed, and the program set tenant 2's token. Tenant 1's row was `Live` for half a second, and `Stale` until the outage ended.

**Cause.** Go never got [TypeScript's fix](client-tenant-switch-in-outage.md). Its rows did not say whose they are.

**Fix.** The client notes the token that its rows were computed for, and has the other clients' rule for when they may show. It hides them and does not drop them, so a resume still spares the results that the new claims do not change, and `Changes` keeps its cursor.

**Cost.** Two tokens are decoded at each refresh. A program that follows only `OnEvent` hears nothing until a node answers.

**Test.** `TestOtherClaimsTakeTheRowsAwayWhileNoNodeServes`, for all clients.
