# Sorting a result's rows in place spoilt later results

**How it showed.** A page sorted `rows` in place. When a row was revoked, the client dropped another and kept that one, marked `live`. Found by a tester (a model) of the clients.

**Cause.** The TypeScript client handed out its own array, and copied it at the next step, in the caller's order. Edits go by place.

**Fix.** It hands out the copy.

**Cost.** None: it is the same one copy for each result that is read.

**Test.** In `rows.test.ts`, "an application that sorts its rows in place spoils no later result".
