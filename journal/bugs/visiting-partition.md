# A partition's visit to another parent was missed

**How it showed.** A partition moved to another parent and back between a tick and its look. The other parent's readers were not put in doubt, though they lacked its rows meanwhile. A policy over that parent could then show a hidden row.

**Cause.** The look searched only the tables that were touched before its snapshot. Its stamp then knew the partition's OID and its new version, which explained the grave to every later look.

**Fix.** A look that finds a changed table asks again which tables were touched, after its snapshot. It searches those, and so does the next look.

**Cost.** One more pass over the tables' probes in such a look. Not measured.

**Test.** `fence/late_test.go`.
