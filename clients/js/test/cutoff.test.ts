// What a client does with the rows of a result that was cut off.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { sql } from "../src/index.js";
import { continuesFlag, readyFlag } from "../src/records.js";
import { fakeWorld, patch, recipe, reset, tokenOf } from "./fake.js";

const [boiler, roof] = [
  ["1", "boiler"],
  ["2", "roof"],
];

/** A client of ann's that got the first of two rows. */
async function cutOff(t: TestContext) {
  const world = fakeWorld(t);
  const client = world.client({ token: tokenOf("ann") });
  const list = client.subscribe(sql<{ title: string }>`SELECT id, title FROM jobs`);
  const connect = async (standing = readyFlag | continuesFlag) => {
    await world.pass(500);
    return Object.assign(world.sockets.at(-1)!, { standing }).accept();
  };
  const node = await connect();
  node.step();
  node.cutOff(2, reset(node.ids[0]!, boiler, roof));
  return { client, connect, shown: () => [list.result.state, ...list.result.rows.map(({ title }) => title)] };
}

test("they do not show until a patch has proved the whole", async (t) => {
  const { connect, shown } = await cutOff(t);
  const node = await connect();
  assert.deepEqual([shown(), node.summarized, node.ids.length], [["loading"], true, 1]);
  node.step(patch(node.ids[0]!, recipe([boiler, roof], 0, 0, 1), roof));
  assert.deepEqual(shown(), ["live", "boiler", "roof"]);
});

test("a patch that proves nothing has all asked for again", async (t) => {
  const { connect, shown } = await cutOff(t);
  const node = await connect();
  node.step(patch(node.ids[0]!, recipe([roof, roof], 0, 0, 1), roof));
  const next = await connect();
  assert.deepEqual([shown(), next !== node, next.summarized, next.ids.length], [["loading"], true, false, 1]);
});

for (const other of ["an older node", "another user"]) {
  test(`${other} hears nothing of them`, async (t) => {
    const { client, connect, shown } = await cutOff(t);
    if (other === "another user") client.setToken(tokenOf("bob"));
    const node = await connect(other === "an older node" ? readyFlag : undefined);
    assert.deepEqual([node.summarized, node.ids.length], [false, 1]);
    node.step(reset(node.ids[0]!, roof));
    assert.deepEqual(shown(), ["live", "roof"]);
  });
}
