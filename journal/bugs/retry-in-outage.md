# One hook's retry took the error from the others in an outage

**How it showed.** A new component asked again for a query that had failed, and no node answered for 3 s. The other components went from `error` to `loading`. A tester (a model) found it by reading.

**Cause.** The old error was kept only against the plain `loading` result, and not against the one that explains an outage.

**Fix.** It is kept against both. The hook that asked gets the explanation.

**Cost.** Nothing.

**Test.** In `react.test.tsx`, those with "asks again in an outage" in their names.
