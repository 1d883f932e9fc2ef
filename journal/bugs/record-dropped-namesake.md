# Dropping another schema's table reset this one's readers

**Found** by the recorder. It is [catalog-dropped-tenant-resets-others](catalog-dropped-tenant-resets-others.md), which has the cause, the fix and the test.
