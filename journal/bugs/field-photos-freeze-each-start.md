# Waiting photos froze a page at each start

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** With twenty photos of 3 MB, the page stood still for about 40 s.

**Cause.** Each byte became a string, and each write was decoded three times.

**Fix.** Bytes are saved as base64, and decoded into one buffer, as the hexadecimal of older writes is too. The list shares the decoding that checks a write. On three shared cores, saved rows now show after 1.4 s, and the page stands for 1.0 s (one run).

**Cost.** None. A photo takes a third less room.

**Test.** "bytes of any length…" in `clients/js/test/outbox-store.test.ts`.
