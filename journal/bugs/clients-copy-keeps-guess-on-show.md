# A guess stayed while a migration held up another result

**Found by** a tester of the clients (a model).

**How it showed.** While another table was copied, a row that had arrived and was then revoked stayed in a live list for over 20 s.

**Cause.** Patches went only when the wait for all results ended.

**Fix.** Each patch has its own outcome. It arrives once the client has the position, unless a result of its own text is held up.

**Cost.** None.

**Test.** "a patch goes with its own result's write…" in `clients/js/test/mutate.test.tsx`.
