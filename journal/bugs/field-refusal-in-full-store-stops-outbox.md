# A refusal in a full store stopped the outbox

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** Photos filled the quota, and the server refused the first. It was sent for ever, and the others never.

**Cause.** A refusal was recorded by writing the whole entry again, and that failure counted as a failed attempt.

**Fix.** A refusal is a small mark. If even that fails, the tab keeps it in memory, goes on, and saves it once there is room.

**Cost.** After a restart in between, the write goes again under its key, and gets the refusal that the server has recorded.

**Test.** "a refusal that a full store cannot save…" in `clients/js/test/outbox-store.test.ts`.
