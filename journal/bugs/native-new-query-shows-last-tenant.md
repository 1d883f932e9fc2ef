# In Kotlin, a new query showed the last tenant's rows as live

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** A screen was closed, the token changed tenant, and the screen was opened again. For a round trip it had the old rows.

**Cause.** A closed query stays subscribed, and was taken over without asking whose its rows are. The rule that spares the same user's rows until the node answers is meant for screens that are open.

**Fix.** It is taken over only under the claims of its rows, and otherwise asked anew. TypeScript already dropped its closed queries, and Go keeps none. There is no other cost.

**Test.** `TestANewQueryDoesNotTakeOverTheLastTenantsRows`.
