// Whose saved rows are, and when they are erased.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { claimsOf } from "../src/claims.js";
import { type OfflineOptions, offlineStorage } from "../src/offline/index.js";
import { ann, device, jobs, notes, shown } from "./device.js";
import { end, insert, jwt, reset, stale, tokenOf } from "./fake.js";

test("a client that starts offline shows each token's saved rows in turn", async (t) => {
  const { launch, connect, pass } = await device(t);
  const bob = await launch(tokenOf("bob"));
  let node = await connect();
  node.step(reset(node.ids[0]!, ["1", "tap"]));
  bob.client.close();
  const { client, list } = await launch();
  for (const [user, want] of [
    ["bob", "stale tap"],
    ["carol", "loading"],
    ["ann", "stale boiler"],
  ] as const) {
    client.setToken(tokenOf(user));
    await pass(10);
    assert.equal(shown(list), want);
  }
  node = await connect();
  node.step();
  assert.deepEqual([shown(list), node.requests.includes("subscribe")], ["live boiler", false]);
});

test("another user, role or tenant sees none, and neither does a client with no token", async (t) => {
  const { launch } = await device(t);
  const others = [
    tokenOf("bob"),
    tokenOf("ann", { role: "boss" }),
    tokenOf("ann", { tenant: 2 }),
    "no JWT",
    () => null,
  ];
  for (const token of others) assert.equal(shown((await launch(token)).list), "loading");
  assert.equal(shown((await launch()).list), "stale boiler");
});

test("a name takes the place of the URLs, and the empty one opens what 0.3.0 saved", async (t) => {
  const world = await device(t, { name: "" });
  const open = async (options: OfflineOptions) => {
    const client = world.client({
      url: "ws://b",
      token: ann,
      storage: offlineStorage({ store: world.tab(), ...options }),
    });
    const list = client.subscribe(jobs);
    await world.pass(10);
    return list;
  };
  assert.ok(world.disk.has(`fanlight//rows/${createHash("sha256").update(claimsOf(ann)).digest("hex")}`));
  assert.deepEqual([shown(await open({ name: "" })), shown(await open({}))], ["stale boiler", "loading"]);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "roof"]));
  await world.pass(100);
  assert.deepEqual(["boiler", "roof"].filter(world.has), ["roof"]);
});

test("the last token's rows go when the function gives another user's", async (t) => {
  const world = await device(t);
  let arrive = (_: string) => {};
  const token = () => new Promise<string>((resolve) => (arrive = resolve));
  const list = world.client({ token, lastToken: ann, storage: offlineStorage({ store: world.tab() }) }).subscribe(jobs);
  await world.pass(10);
  assert.equal(shown(list), "stale boiler");
  arrive(tokenOf("bob"));
  assert.deepEqual([(await world.connect()).token, shown(list)], [tokenOf("bob"), "loading"]);
});

test("the last token signs nobody in, and the function is asked, one call at a time, until it gives one", async (t) => {
  const world = await device(t);
  const before = world.sockets.length;
  const calls: { resolve(token: string): void; reject(error: Error): void }[] = [];
  const token = () => new Promise<string>((resolve, reject) => calls.push({ resolve, reject }));
  const list = world.client({ token, lastToken: ann, storage: offlineStorage({ store: world.tab() }) }).subscribe(jobs);
  for (const count of [1, 2, 3]) {
    calls.at(-1)?.reject(new Error("503"));
    await world.pass(2500);
    assert.deepEqual([calls.length, world.sockets.length - before, shown(list)], [count, 0, "stale boiler"]);
  }
  const fresh = tokenOf("ann", { exp: 2 });
  calls.at(-1)!.resolve(fresh);
  const node = await world.connect();
  node.step(insert(node.ids[0]!, 0, ["2", "roof"]));
  assert.deepEqual([node.token, shown(list)], [fresh, "live roof boiler"]);
});

for (const [history, url, left] of [
  [7n, ["ws://b"], []],
  [8n, ["ws://b", "ws://a"], []],
  [8n, ["ws://b"], ["boiler"]],
] as const) {
  test(`rows saved under other URLs go with a save from the same cluster only: history ${history}, ${url}`, async (t) => {
    const world = await device(t);
    const visit = async (token: string) => {
      const client = world.client({ url, token, storage: offlineStorage({ store: world.tab() }) });
      client.subscribe(jobs);
      await world.pass(10);
      const node = Object.assign(await world.connect(), { history });
      node.step(end(node.ids[0]!, "42501"));
      await world.pass(100);
      return ["boiler"].filter(world.has);
    };
    assert.deepEqual([await visit(tokenOf("bob")), await visit(ann)], [["boiler"], left]);
  });
}

for (const [later, left] of [
  [(5n << 33n) | 9n, []],
  [(6n << 33n) | 7n, ["boiler"]],
] as const) {
  test(`rows go when all URLs and the history have changed, unless the database is another: ${later}`, async (t) => {
    const world = await device(t);
    world.disk.clear();
    for (const [url, history, title] of [
      ["ws://a", (5n << 33n) | 7n, "boiler"],
      ["ws://b", later, "roof"],
    ] as const) {
      const client = world.client({ url, token: ann, storage: offlineStorage({ store: world.tab() }) });
      client.subscribe(jobs);
      await world.pass(10);
      const node = Object.assign(await world.connect(), { history });
      node.step(reset(node.ids[0]!, ["1", title]));
      await world.pass(100);
      client.close();
    }
    assert.deepEqual(["boiler", "roof"].filter(world.has), [...left, "roof"]);
  });
}

test("claims are told apart by every digit, and not by their order", () => {
  const owners = ["9007199254740992", "9007199254740993", '"9007199254740993"', '"#9007199254740993"'].map((tenant) =>
    claimsOf(jwt(`{"tenant":${tenant}}`)),
  );
  assert.equal(new Set([...owners, undefined]).size, 5);
  assert.equal(claimsOf(jwt('{"a":{"x":1,"y":"ü"},"b":2}')), claimsOf(jwt('{"b":2, "a":{"y":"ü","x":1}}')));
  assert.notEqual(claimsOf(jwt('{"jti":"a"}')), claimsOf(jwt('{"jti":"b"}')));
});

test("another user's token takes restored rows off the screen at once", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client, list } = await launch();
  client.setToken(tokenOf("bob"));
  assert.deepEqual([shown(list), shown(client.subscribe(notes))], ["loading", "loading"]);
  await pass(2000);
  assert.ok(!(await connect()).requests.includes("resume"));
  assert.equal(shown((await launch(tokenOf("bob"))).list), "loading");
});

test("rows are saved under new claims only once a node has computed them for those", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client } = await launch();
  const node = await connect();
  node.step();
  const moved = tokenOf("ann", { tenant: 2 });
  const reopened = async () => {
    await pass(1100);
    const { client, list } = await launch(moved);
    client.disconnect();
    return shown(list);
  };
  client.setToken(moved);
  assert.equal(shown(client.subscribe(notes)), "loading");
  node.step(insert(node.ids[0]!, 0, ["2", "roof"]));
  assert.equal(await reopened(), "loading");
  node.step();
  node.acceptToken();
  assert.equal(await reopened(), "loading");
  node.step(reset(node.ids[0]!, ["9", "other"]));
  assert.equal(await reopened(), "stale other");
});

test("a query's error erases its rows at once, and a result that is held up is not saved", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  const { client } = await launch();
  const node = await connect();
  node.step();
  await pass(10);
  node.step(end(node.ids[0]!, "42501"));
  await pass(10);
  assert.deepEqual([has("boiler"), has("gate")], [false, true]);
  const held = client.subscribe(notes);
  node.step(stale(node.ids[1]!));
  await pass(1100);
  assert.deepEqual([shown(held), has("gate")], ["stale gate", false]);
});

test("a token that is given up on erases its rows", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  await launch();
  (await connect()).refuse("28000");
  await pass(10);
  assert.ok(!has("boiler"));
});

test("signing out erases all, another tab saves no more, and the next user's client does", async (t) => {
  const { launch, connect, pass, has, tab } = await device(t);
  await launch();
  const otherTab = await connect();
  otherTab.step();
  const store = tab();
  const { client } = await launch(ann, store);
  const done = client.signOut();
  await launch(tokenOf("bob"), store);
  await done;
  otherTab.step(insert(otherTab.ids[0]!, 0, ["2", "roof"]));
  const node = await connect();
  node.step(reset(node.ids[0]!, ["3", "bob's"]));
  await pass(1100);
  assert.deepEqual(["boiler", "gate", "roof", "bob's"].filter(has), ["bob's"]);
});

test("a tab that was still waiting for its token at a sign-out ends when that comes, and saves nothing", async (t) => {
  const { launch, sockets, pass, has } = await device(t);
  let arrive = (_: string) => {};
  const token = new Promise<string>((resolve) => {
    arrive = resolve;
  });
  const { list } = await launch(() => token);
  await (await launch()).client.signOut();
  arrive(ann);
  await pass(1100);
  assert.deepEqual([shown(list), has("boiler"), sockets.filter(({ closed }) => !closed)], ["error", false, []]);
});

test("a token that is set amid a resume gets none of its rows, on the screen or in the store", async (t) => {
  const { launch, connect, pass } = await device(t);
  const bob = tokenOf("bob");
  const { client, list } = await launch();
  const node = await connect();
  const [resumed] = node.ids;
  client.setToken(bob);
  node.step(insert(resumed!, 0, ["2", "roof"]));
  node.acceptToken();
  node.step();
  await pass(1100);
  const reopened = await launch(bob);
  assert.deepEqual([list, client.subscribe(notes), reopened.list].map(shown), ["loading", "loading", "loading"]);
});

test("a wiped store does not undo a sign-out", async (t) => {
  const { launch, connect, pass, has, disk } = await device(t);
  const { events } = await launch();
  const node = await connect();
  await (await launch(tokenOf("bob"))).client.signOut();
  disk.clear();
  node.step(insert(node.ids[0]!, 0, ["2", "roof"]));
  await pass(100);
  assert.deepEqual([has("roof"), events.at(-1)?.kind], [false, "unsaved"]);
});

test("a tab that had no query at a sign-out saves nothing", async (t) => {
  const world = await device(t);
  const idle = world.client({ token: ann, storage: offlineStorage({ store: world.tab() }) });
  await (await world.launch(tokenOf("bob"))).client.signOut();
  idle.subscribe(jobs);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "boiler"]));
  await world.pass(100);
  assert.ok(!world.has("boiler"));
});

for (const ending of ["giving up", "a query's error"]) {
  test(`${ending} erases what the user saved under other claims, also in an earlier run`, async (t) => {
    const { launch, connect, pass, has } = await device(t);
    await launch(tokenOf("ann", { aal: 2 }));
    const node = await connect();
    if (ending === "giving up") node.refuse("28000");
    else node.step(end(node.ids[0]!, "42501"));
    await pass(10);
    assert.ok(!has("boiler"));
  });
}

test("a client that gives up erases rows whose user was not saved", async (t) => {
  const { launch, connect, pass, disk, has } = await device(t);
  for (const [key, value] of disk) disk.set(key, value.replace(/"user":"\w+",/, ""));
  await launch(tokenOf("ann", { tenant: "globex" }));
  (await connect()).refuse("28000");
  await pass(10);
  assert.ok(!has("boiler"));
});

for (const [user, hours, stays] of [
  ["ann", 25, false],
  ["bob", 25, true],
  ["ann", 1, true], // This is the known bug saved-rows-under-earlier-claims.
] as const) {
  test(`rows under other claims go when their own user saves a day later: ${user}, ${hours} h`, async (t) => {
    const { launch, connect, pass, has, sleep } = await device(t);
    sleep(hours * 3_600_000);
    await launch(tokenOf(user, { sid: "next" }));
    const node = await connect();
    node.step(reset(node.ids[0]!, ["2", "roof"]));
    await pass(100);
    assert.deepEqual([has("roof"), has("boiler")], [true, stays]);
  });
}
