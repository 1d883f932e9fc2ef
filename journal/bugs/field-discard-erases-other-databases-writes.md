# A sign-out erased another database's saved writes

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** Two storages, `work` and `club`, shared a sign-in. `signOut({ unsent: "discard" })` of `club` erased the three writes of `work`, with no word.

**Cause.** Writes lay under `iss` and `sub` alone, and only a hash said for which database they were.

**Fix.** Each write has its storage's `name`. `Scope` decides what a client counts, adopts and discards.

**Weighed.** A write with no name may be from before the application gave one, so a named client may adopt it, but never discards it. A write of format 1 does not say its name. It is discarded only if it is the present writer's, or if the store has known no other name.

**Cost.** Such an old write under other claims can outlast a discard.

**Test.** "a client counts, adopts and discards no write of another name…" and "a discard spares…" in `clients/js/test/outbox-store.test.ts`.
