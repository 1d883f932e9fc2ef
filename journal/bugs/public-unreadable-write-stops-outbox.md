# One write that the store could not read stopped the outbox

**Found by** a tester (a model) who tried faults that users of other systems have reported.

**How it showed.** Android's `AsyncStorage` saves a value of over 2 MB, and then fails each read. With one photo, no write was sent, taken or discarded any more.

**Cause.** Each change began by reading all entries, and threw if one failed.

**Fix.** Long arguments are saved in parts of 500,000 characters. A write that fails five reads, while the store answers for another key, counts as held and can be discarded. It is read again at each change.

**Weighed.** Reading a write back before it resolves would refuse an ordinary photo. Skipping a write at its first failed read would break the order on a store that fails now and then.

**Cost.** The parts of a write whose tab died amid saving stay for a day.

**Test.** "a large write passes…" and "a write that cannot be read…" in `clients/js/test/outbox-store.test.ts`.
