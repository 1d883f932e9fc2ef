# `keepPrevious` kept a failed write's guess

**Found by** a tester (a model) of the clients.

**How it showed.** Offline, a write added a row, the query changed, and the write failed. The row stayed.

**Cause.** The kept rows had the patch in them.

**Fix.** A failed write outdates kept rows, as a new token does.

**Cost.** All hooks that are loading then lose their previous rows.

**Test.** "keepPrevious keeps no guess…" in `clients/js/test/react.test.tsx`.
