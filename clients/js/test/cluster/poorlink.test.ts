import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, connect as dial } from "node:net";
import { type TestContext, test } from "node:test";
import type { Result, Subscription } from "../../src/index.js";
import { seeded } from "../fake.js";
import { commit, connect, pool, write } from "./cluster.js";

/** A way to the node on which each connection breaks after about so many bytes. `broke` runs before the next one opens. */
async function poorLink(t: TestContext, budget: () => number, broke: () => Promise<unknown>) {
  const link = { url: "", carried: 0, breaks: 0 };
  let pause: Promise<unknown> = Promise.resolve();
  const server = createServer(async (phone) => {
    phone.on("error", () => {});
    await pause;
    const node = dial(Number(new URL(process.env.FANLIGHT_URL!).port), "127.0.0.1").on("error", () => {});
    let left = budget();
    phone.on("close", () => node.destroy()).pipe(node);
    node.on("data", (data) => {
      link.carried += Math.min(data.length, left);
      phone.write(data.subarray(0, left));
      left -= data.length;
      if (left > 0) return;
      link.breaks++;
      pause = broke();
      node.destroy();
      phone.end();
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  link.url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return link;
}

const until = <Row>(subscription: Subscription<Row>, holds: (result: Result<Row>) => boolean) =>
  new Promise<void>((resolve) => subscription.onChange((result) => holds(result) && resolve()));

test("results of 1 MB arrive over connections of 250 kB while their rows change, and so do their resets", async (t) => {
  const random = seeded(5);
  await write(`CREATE TABLE manuals (id int PRIMARY KEY, body text); GRANT SELECT ON manuals TO authenticated;
    INSERT INTO manuals SELECT n, repeat(md5(n::text), 16) FROM generate_series(1, 2000) n`);
  const change = () =>
    commit(
      `UPDATE manuals SET body = reverse(body) WHERE id = ${random(2000)}; DELETE FROM manuals WHERE id = ${random(2000)}`,
    );
  let changing = true;
  const link = await poorLink(
    t,
    () => 200_000 + random(100_000),
    async () => changing && change(),
  );
  const client = connect({ url: link.url });
  const faults: string[] = [];
  client.onEvent((event) => {
    if (event.kind === "disconnected" && event.error.name === "Violation") faults.push(event.error.message);
  });
  const texts = ["id <= 1500", "id > 1500"].map((part) => `SELECT * FROM manuals WHERE ${part} ORDER BY id`);
  const halves = texts.map((text) => client.subscribe({ sql: text }) as Subscription<{ title?: string }>);
  const agree = async () => {
    changing = false;
    await client.waitFor(await commit("SELECT 1"));
    for (const [i, text] of texts.entries()) assert.deepEqual(halves[i]!.result.rows, (await pool.query(text)).rows);
    t.diagnostic(JSON.stringify(link));
    assert.ok(link.breaks >= 3 && link.carried < 2_000_000, JSON.stringify(link));
    Object.assign(link, { breaks: 0, carried: 0 });
  };
  await Promise.all(halves.map((half) => half.ready()));
  await agree();

  const reset = until(halves[0]!, ({ columns }) => columns.length === 3);
  await commit("ALTER TABLE manuals ADD COLUMN title text");
  await reset;
  await agree();
  assert.deepEqual(faults, []);
});
