# A result that was cut off never arrived, if a few rows changed

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** Each connection carried 600 kB of 3.9 MB, and 10 of 10,000 rows changed in between. It was still loading after 60 connections.

**Cause.** The rows of a cut patch were appended to the known ones, and all were cut into new pieces. A piece across a seam matched nothing, and came again with two more seams.

**Fix.** A piece that is sent again still has most of its rows, so the client can tell where it goes, and puts it there. The same case now takes 8 connections and 4.4 MB, against 7 with no changes.

**Weighed.** Pieces of a fixed size fail once a row comes or goes. Sending the recipe first would change the protocol.

**Cost.** 0.3 kB with gzip, for which the bundle's limit rose from 23.8 to 24.3 kB.

**Test.** "a result arrives while some rows change…" in `clients/js/test/cutoff.test.ts`.
