"""Two optimistic writes that overlap lose and repeat no row. Run from the project's root. CONTROL=1 leaves the trigger out."""
import sys
from drive import *
import client_js

SCRIPT = """
const token = sign({ sub: "ann", org: "acme" });
commit("INSERT INTO jobs VALUES (3, 'acme', 'roof', 3)");
const client = createClient({ url, token, WebSocket });
const jobs = sql`SELECT id, rank FROM jobs ORDER BY rank, id`;
const board = client.subscribe(jobs);
await board.ready();
const reorder = (ranks, answerMs) => client.mutate({
  optimistic: ({ patch }) => patch(jobs, (rows) => rows.map((row) => (ranks[row.id] ? { ...row, rank: ranks[row.id] } : row)).sort((a, b) => a.rank - b.rank || a.id - b.id)),
  async run() {
    const position = commit(...Object.entries(ranks).map(([id, rank]) => `UPDATE jobs SET rank = ${rank} WHERE id = ${id}`));
    await sleep(answerMs);
    return position;
  },
});
reorder({ 3: 2, 2: 3 }, control ? 0 : 3000); // Two clicks on job 3's "move up". The first one's answer is slow.
await reorder({ 3: 1, 1: 2 }, 0);
await sleep(500);
const { state, rows } = board.result;
finish(text(rows.map(({ id }) => id)) === "[3,1,2]", `the board is ${state} with ${text(rows)}`);
"""

with Dev("--empty", "--nodes", "1") as dev:
    dev.commit("CREATE TABLE jobs (id int PRIMARY KEY, org text, title text, rank int)", "GRANT SELECT ON jobs TO authenticated",
               "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON jobs USING (org = auth.jwt() ->> 'org')",
               "INSERT INTO jobs VALUES (1, 'acme', 'boiler', 1), (2, 'acme', 'secret', 2), (9, 'globex', 'globex job', 1)")
    finish(*client_js.run(dev, SCRIPT))
