// What a client does with the rows of a result that was cut off.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { sql } from "../src/index.js";
import { continuesFlag, readyFlag } from "../src/records.js";
import { splice } from "../src/summary.js";
import { fakeWorld, patch, recipe, reset, seeded, tokenOf } from "./fake.js";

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

/** Gives the rows that a node sends, which looks for each piece at every offset. */
function lacking(result: string[][], known: string[][]): string[][] {
  const size = Math.ceil(known.length / 256);
  const pieces = new Map<string, string[][][]>();
  for (let at = 0; at < known.length; at += size) {
    pieces.set(`${known[at]}`, [...(pieces.get(`${known[at]}`) ?? []), known.slice(at, at + size)]);
  }
  const sent: string[][] = [];
  for (let at = 0; at < result.length; ) {
    const piece = pieces.get(`${result[at]}`)?.find((rows) => rows.every((row, i) => row === result[at + i]));
    if (!piece) sent.push(result[at]!);
    at += piece?.length ?? 1;
  }
  return sent;
}

for (const seed of [1, 2, 3, 4, 5, 6]) {
  test(`a result arrives while some rows change, come, go and move between connections: seed ${seed}`, () => {
    const random = seeded(seed * 7919);
    const result = Array.from({ length: 10_000 }, (_, i) => [`${i}`, ""]);
    const [rowsPerConnection, changes] = seed % 2 ? [1500, 10] : [750, 3];
    let known: string[][] = [];
    let connections = 1;
    for (let sent = result; sent.length > rowsPerConnection; sent = lacking(result, known)) {
      known = splice(known, sent.slice(0, rowsPerConnection)) as string[][];
      assert.ok(++connections < 25_000 / rowsPerConnection, `${sent.length} rows are left`);
      for (let i = 0; i < changes; i++) {
        const [at, fresh] = [random(result.length), [`${connections}`, `${i}`]];
        const kind = seed < 3 ? 0 : random(4);
        if (kind === 3) result.splice(random(result.length), 0, ...result.splice(at, 1));
        else result.splice(at, kind === 1 ? 0 : 1, ...(kind === 2 ? [] : [fresh]));
      }
    }
  });
}
