# An adopted write showed over a later one

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** The outbox listed "started" and then "done", and the screen said "started".

**Cause.** Guesses lay in the order in which a tab first met them.

**Fix.** When a write turns up ahead of others, their patches are made again behind it, in one change.

**Cost.** A total leaves out such a later write if that was already sent and the rows have changed since, until it arrives.

**Test.** `clients/js/test/outbox-guesses.test.ts`.
