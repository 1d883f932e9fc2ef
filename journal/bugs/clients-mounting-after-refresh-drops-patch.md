# A new query dropped the patches after a harmless refresh

**Found by** a tester (a model) of the clients. It is in no release.

**How it showed.** A refresh changed an unread claim during a write. When another query loaded, the deleted row came back until the write settled.

**Cause.** [An earlier fix](refix-guess-crosses-tenants.md) dropped the patches of other claims at any reset, also a first one.

**Fix.** Only a reset that replaces a result counts. A first result takes no patch of other claims anyway.

**Cost.** None.

**Test.** "a write amid a refresh shows at once…" in `clients/js/test/mutate.test.tsx`.
