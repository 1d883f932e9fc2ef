// Resets that refer to saved rows.

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { test } from "node:test";
import { sha256 } from "../src/sha256.js";
import { device, shown } from "./device.js";
import { patch, recipe, reset } from "./fake.js";

test("a patch is applied only if its digest proves the whole, and otherwise all is asked for", async (t) => {
  const { launch, connect, pass } = await device(t);
  const boiler = ["1", "boiler"];
  const roof = ["2", "roof"];
  const good = await launch();
  const first = await connect();
  assert.ok(first.summarized);
  first.step(patch(first.ids[0]!, recipe([roof, boiler, roof], 1, 0, 1), roof, roof));
  assert.equal(shown(good.list), "live roof boiler roof");
  good.client.close();
  await pass(10);

  for (const wrong of [recipe([["1", "else"]], 0, 1, 1), recipe([boiler], 0, 9, 1), new Uint8Array()]) {
    const { client, list } = await launch();
    const node = await connect();
    node.step(reset(node.ids[0]!), patch(node.ids[1]!, wrong));
    assert.equal(shown(list), "stale roof boiler roof");
    await pass(500);
    const next = await connect();
    assert.deepEqual([node.closed, next.requests[2], next.cursor, next.summarized], [true, "resume", "", false]);
    client.close();
  }
});

test("SHA-256 is Node's at every length around a block", () => {
  for (const size of [...Array(200).keys(), 1 << 20]) {
    const bytes = randomBytes(size);
    assert.deepEqual(Buffer.from(sha256(bytes)), createHash("sha256").update(bytes).digest());
  }
});
