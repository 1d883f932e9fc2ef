# One tenant's guessed row showed in another's result

**How it showed.** A write began in one tenant. The other's board was then `live` with its row. Found by a tester of the clients (a model).

**Cause.** Patches went only at a reset `claims`, which a node sends only for an open query.

**Fix.** By [the rule of origins](client-tenant-switch-in-outage.md), a patch starts only on rows of its writer's claims. Any reset under other claims drops it.

**Cost.** After a harmless change of claims, a new query's first result takes the patches of earlier writes away.

**Wrong turns.** The first fix trusted a result to forget its patches while it was `loading`. One that nobody read meanwhile did not. The random test missed that, since it reads at every turn.

**Test.** "a patch does not pass to another tenant…" in `clients/js/test/mutate.test.tsx`.
