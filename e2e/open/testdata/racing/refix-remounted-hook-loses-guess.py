"""A component that mounts during a write shows its patch, as the others of that query do. Run from the project's root. CONTROL=1 leaves the trigger out."""
import sys
from drive import *
import client_js

SCRIPT = """
import { useLiveQuery } from "@fanlight/client/react";
const token = sign({ sub: "ann", org: "acme" });
const client = createClient({ url, token, WebSocket });
const jobs = sql`SELECT id, rank FROM jobs ORDER BY id`;
function List() { const { state, rows } = useLiveQuery(jobs); return `[${state}: ${rows.map((row) => row.id)}]`; }
const { h, render, shown } = await page();
render(client, h(List));
await until(() => shown.at(-1) === "[live: 1,2]");
client.mutate({
  optimistic: ({ patch }) => patch(jobs, (rows) => rows.filter(({ id }) => id !== 2)),
  run: () => sleep(4000).then(() => commit("DELETE FROM jobs WHERE id = 2")),
});
if (!control) commit("UPDATE jobs SET rank = 7 WHERE id = 1"); // A colleague's write.
await sleep(500);
render(client, h(List), h(List));
await sleep(500);
finish(shown.at(-1) === "[live: 1][live: 1]", `the page showed ${text(shown)}`);
"""

with Dev("--empty", "--nodes", "1") as dev:
    dev.commit("CREATE TABLE jobs (id int PRIMARY KEY, org text, title text, rank int)", "GRANT SELECT ON jobs TO authenticated",
               "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON jobs USING (org = auth.jwt() ->> 'org')",
               "INSERT INTO jobs VALUES (1, 'acme', 'boiler', 1), (2, 'acme', 'secret', 2), (9, 'globex', 'globex job', 1)")
    finish(*client_js.run(dev, SCRIPT))
