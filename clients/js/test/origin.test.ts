import assert from "node:assert/strict";
import { test } from "node:test";
import type { FanlightError } from "../src/errors.js";
import { sql } from "../src/index.js";
import { fakeWorld, reset, seeded, tokenOf } from "./fake.js";

const jobs = sql<{ id: bigint; title: string }>`SELECT id, title FROM jobs`;

for (const ending of ["silence", "an accept and a break", "disconnect"]) {
  test(`a tenant's rows go under another's token, if the session ends by ${ending}`, async (t) => {
    const world = fakeWorld(t);
    const client = world.client({ token: tokenOf("ann", { org: "acme" }) });
    const list = client.subscribe(jobs);
    const node = await world.connect();
    node.step(reset(node.ids[0]!, ["1", "acme"]));
    client.setToken(tokenOf("ann", { org: "globex" }));
    if (ending === "silence") await world.pass(3000);
    else if (ending === "disconnect") client.disconnect();
    else {
      node.acceptToken();
      node.onclose();
    }
    assert.deepEqual([list.result.state, list.result.rows], ["loading", []]);
  });
}

test("under random tokens, outages and writes, only a refresh that a node has yet to answer shows another tenant", async (t) => {
  const world = fakeWorld(t);
  const random = seeded(1);
  let org = "0";
  const client = world.client({ token: tokenOf("ann", { org }) });
  let list = client.subscribe(jobs);
  for (let round = 0; round < 200; round++) {
    client.reconnect();
    const node = await world.connect();
    const answer = () => node.step(reset(node.ids.at(-1)!, ["1", org]));
    const check = () =>
      assert.ok(
        list.result.rows.every(({ title }) => title === org),
        `round ${round}`,
      );
    const switchTenant = () => {
      org = `${random(3)}`;
      client.setToken(tokenOf("ann", { org, iat: random(1e9) }));
    };
    answer();
    assert.ok(list.result.rows.length > 0);
    const guess = { id: 2n, title: org };
    if (random(4) === 0) {
      void client.mutate({
        optimistic: ({ patch }) => patch(jobs, (rows) => [...rows, guess]),
        run: () => new Promise(() => {}),
      });
    }
    check();
    if (random(2)) {
      list.close();
      switchTenant();
      node.acceptToken();
      list = client.subscribe(jobs);
      answer();
      check();
    }
    if (random(2)) switchTenant();
    client.disconnect();
    if (random(2)) switchTenant();
    check();
  }
});

test("a row that one edit takes and another brings stays the same object", async (t) => {
  const world = fakeWorld(t);
  const list = world.client().subscribe(jobs);
  const node = await world.connect();
  const id = node.ids[0]!;
  node.step(reset(id, ["1", "a"]));
  const [row] = list.result.rows;
  node.step((out) =>
    out.byte(1).uint(id).byte(1).uint(1).row(["1", "a"]).byte(3).uint(0).uint(0).uint(2).string("b", 1).byte(0).byte(0),
  );
  assert.deepEqual([list.result.rows[0]!.title, list.result.rows[1] === row], ["b", true]);
});

test("a write is not lost only because a new history has yet to catch up", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  let outcome = "waiting";
  client.waitFor("0/3").then(
    () => (outcome = "reached"),
    (error) => (outcome = error.code),
  );
  const node = await world.connect();
  node.step();
  await world.pass(100);
  node.restore();
  node.lagMs = 50;
  while (client.position !== "0/3") node.step();
  await world.pass(10);
  assert.equal(outcome, "reached");
});

for (const failover of ["a new history", "an outage", "a failover that never shows"]) {
  test(`${failover} ends the waits for a position that the database then lacks`, async (t) => {
    const world = fakeWorld(t);
    const client = world.client();
    const list = client.subscribe(jobs);
    const node = await world.connect();
    node.step(reset(node.ids[0]!));
    let code: unknown;
    client
      .mutate({ optimistic: ({ patch }) => patch(jobs, () => [{ id: 1n, title: "lost" }]), run: () => "0/99" })
      .catch((error) => (code = error.code));
    const later = client.subscribe({ sql: "later" }, { after: "0/99" });
    await world.pass(10);
    if (failover === "an outage") await world.pass(2000);
    else if (failover === "a new history") node.restore();
    node.step(reset(node.ids[0]!));
    await world.pass(10);
    if (failover === "an outage") {
      node.step();
      await world.pass(10);
    }
    for (let second = 0; second < 3 && failover === "a failover that never shows"; second++) {
      await world.pass(1000);
      node.step();
      await world.pass(10);
    }
    assert.deepEqual([code, list.result.rows], ["08007", []]);
    const afters = [node.after];
    const both = [later, client.subscribe({ sql: "still later" }, { after: "0/99" })];
    afters.push(node.after);
    for (let second = 0; second < 4; second++) {
      await world.pass(1000);
      node.step();
    }
    const codes = both.map(({ result }) => (result.error as FanlightError | undefined)?.code);
    if (failover === "a new history") assert.deepEqual([...afters, ...codes], [0, 0, undefined, undefined]);
    else assert.deepEqual([...afters, ...codes], [0x99, 0x99, "08007", "08007"]);
  });
}

test("an earlier outage does not make a former primary's heartbeat prove a loss", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  client.subscribe(jobs);
  const node = await world.connect();
  node.step(reset(node.ids[0]!));
  await world.pass(2000);
  node.step();
  await world.pass(10);
  const waited = client.waitFor("0/9");
  await world.pass(10);
  while (client.position !== "0/9") node.step();
  await waited;
});

test("a new client stops waiting for a receipt that the database does not reach, but not for a position", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  client.subscribe({ sql: "position" }, { after: "0/99" });
  client.subscribe({ sql: "receipt" }, { after: `0/99.1.${"0".repeat(36)}` });
  const node = await world.connect();
  for (let ms = 0; ms < 3000; ms += 500) {
    assert.ok(ms > 2000 || node.ids.length === 2);
    node.step();
    await world.pass(500);
  }
  assert.deepEqual([node.ids.length, node.after, client.results.all.at(-1)!.query.sql], [3, 0, "receipt"]);
});
