// Queries that stay saved after they were closed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { sql } from "../src/index.js";
import { Views } from "../src/views.js";
import { ann, device, jobs, notes, shown } from "./device.js";
import { end, insert, reset, stale, tokenOf } from "./fake.js";

test("a hook gets kept rows only together with the other hooks' rows of that position", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client, list } = await launch();
  list.close();
  const views = new Views(client);
  views.watch("jobs", views.compile(jobs), {}, () => {});
  const node = await connect();
  node.step(insert(node.ids[0]!, 0, ["2", "roof"]), insert(node.ids[1]!, 0, ["2", "dog"]));
  views.watch("notes", views.compile(notes), {}, () => {});
  const lengths = () => ["jobs", "notes"].map((key) => views.shown(key).rows.length);
  assert.deepEqual(lengths(), [1, 0]);
  await pass(50);
  assert.deepEqual(lengths(), [2, 2]);
});

test("only so many closed queries and so many users are kept", async (t) => {
  const { launch, connect, pass, has, disk } = await device(t, { keep: 1 });
  const { client, list } = await launch();
  const node = await connect();
  for (let second = 0; second < 11; second++) {
    node.step();
    await pass(1000);
  }
  list.close();
  list.close();
  node.step();
  await pass(1100);
  assert.deepEqual([has("boiler"), has("gate"), shown(client.subscribe(jobs))], [true, false, "live boiler"]);
  assert.equal(node.requests.filter((request) => request === "unsubscribe").length, 1);
  client.close();
  for (const user of ["b", "c", "d", "e"]) {
    const other = await launch(tokenOf(user));
    (await connect()).step(reset(1, ["1", user]));
    other.client.close();
    await pass(10);
  }
  assert.deepEqual([has("boiler"), disk.size], [false, 9]);
});

test("a tenant's closed queries outlast a visit to another", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client } = await launch();
  const node = await connect();
  for (const token of [tokenOf("ann", { tenant: "globex" }), ann]) {
    node.step();
    client.setToken(token);
    await pass(10);
    node.acceptToken();
    node.step(reset(node.ids[0]!));
  }
  node.step(reset(node.ids.at(-1)!, ["1", "fence"]));
  assert.equal(shown(client.subscribe(notes)), "live fence");
});

test("closed queries give way to open ones that meet a limit", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client } = await launch();
  const node = await connect();
  node.step();
  const large = [1, 2].map((n) => client.subscribe(sql<{ title: string }>`SELECT ${n}`));
  const refuse = () =>
    node.step(...node.ids.slice(-2).map((id) => end(id, "54000", 0, "the limit is 1000 subscriptions a connection")));
  refuse();
  await pass(10);
  assert.deepEqual([large.map(shown), node.requests.includes("unsubscribe")], [["loading", "loading"], true]);
  refuse();
  assert.deepEqual(large.map(shown), ["error", "error"]);
});

test("a closed query that a migration held up is saved again after it", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  await launch();
  const node = await connect();
  node.step(stale(node.ids[1]!));
  node.step(reset(node.ids[1]!, ["1", "fence"]));
  await pass(1100);
  assert.ok(has("fence"));
});

test("a query that is too large by itself costs no closed one", async (t) => {
  const { launch, connect } = await device(t);
  const { client } = await launch();
  const node = await connect();
  for (const message of ["the result has more than the limit of 10000 rows", "WITH RECURSIVE goes deeper"]) {
    const all = client.subscribe(sql<{ title: string }>`TABLE jobs`);
    node.step(end(node.ids.at(-1)!, "54000", 0, message));
    assert.equal(shown(all), "error");
  }
  assert.equal(shown(client.subscribe(notes)), "live gate");
});

test("a closed query that a migration holds up delays no write", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client } = await launch();
  const node = await connect();
  let reached = false;
  void client.waitFor("0/2").then(() => (reached = true));
  await pass(10);
  node.step(stale(node.ids[1]!));
  await pass(10);
  assert.ok(reached);
});
