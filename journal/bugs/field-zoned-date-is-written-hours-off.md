# An offline write stored a time that was hours off

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** A `TZDate` of 01:30 UTC in Singapore's zone reached `run` as 09:30 UTC.

**Cause.** Its `toISOString` ends with `+08:00`, and all after the milliseconds was taken for finer digits. `printTimestamp` cut the same text.

**Fix.** Both print from `getTime()`, and take only digits from the text. A write that was saved with a zone is now read with it.

**Cost.** None.

**Test.** "a Date that prints its own zone…" in `clients/js/test/outbox-store.test.ts`.
