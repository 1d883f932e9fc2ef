// Saved rows show at the next start, and then go live.

import assert from "node:assert/strict";
import { test } from "node:test";
import { offlineStorage } from "../src/offline/index.js";
import { ann, device, jobs, notes, shown } from "./device.js";
import { insert, tokenOf } from "./fake.js";

test("saved rows show as stale, and all queries resume together, also one that is opened later", async (t) => {
  const { launch, connect } = await device(t);
  const { client, list, events } = await launch(async () => tokenOf("ann", { exp: 1, iat: 2, jti: "new" }));
  assert.deepEqual(
    [shown(list), shown(client.subscribe(jobs)), client.position],
    ["stale boiler", "stale boiler", "0/1"],
  );
  const node = await connect();
  assert.deepEqual(node.requests.slice(0, 5), ["ping", "hello", "resume", "resume", "resume"]);
  node.step(insert(node.ids[0]!, 0, ["2", "roof"]), insert(node.ids[1]!, 0, ["2", "dog"]));
  assert.deepEqual([shown(list), shown(client.subscribe(notes))], ["live roof boiler", "live dog gate"]);
  const changes = events.flatMap((event) => (event.kind === "step" ? event.changes : []));
  assert.deepEqual(changes, [{ subscription: list, kind: "update" }]);
  assert.ok(!node.requests.includes("subscribe"));
});

test("a client that starts disconnected shows them too", async (t) => {
  const world = await device(t);
  const client = world.client({ token: () => ann, storage: offlineStorage({ store: world.tab() }) });
  client.disconnect();
  const list = client.subscribe(jobs);
  await world.pass(10);
  assert.deepEqual([shown(list), world.sockets.length], ["stale boiler", 1]);
});

test("a client that connects before its first subscription has them too", async (t) => {
  const world = await device(t);
  const client = world.client({ token: ann, storage: offlineStorage({ store: world.tab() }) });
  client.waitFor("0/9").catch(() => {});
  await world.pass(10);
  (await world.connect()).step();
  assert.equal(shown(client.subscribe(jobs)), "live boiler");
});
