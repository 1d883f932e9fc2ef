// What ends with a sign-out or a revocation.

import assert from "node:assert/strict";
import { test } from "node:test";
import { offlineStorage } from "../src/offline/index.js";
import { ann, device, jobs, notes, shown } from "./device.js";
import { jwt, reset, tokenOf } from "./fake.js";

const bob = tokenOf("bob");
const revoked = "invalid JWT: the token was revoked";

test("a sign-out ends its user's other clients of that store and name, and no others", async (t) => {
  const world = await device(t);
  const open = (token: string, options: object) =>
    world.client({ token, storage: offlineStorage({ store: world.tab(), ...options }) }).subscribe(jobs);
  const elsewhere = new Map<string, string>();
  const store = {
    ...world.tab(),
    getItem: (key: string) => elsewhere.get(key),
    setItem: (key: string, value: string) => elsewhere.set(key, value),
    getAllKeys: () => [...elsewhere.keys()],
  };
  const spared = [open(bob, {}), open(ann, { name: "club" }), open(ann, { store })];
  const others = [await world.launch(), await world.launch(tokenOf("ann", { tenant: 2 }))];
  others[0]!.client.disconnect();
  const first = await world.launch();
  first.client.setToken(tokenOf("", { role: "anon", sub: undefined }));
  await first.client.signOut();
  for (const { client, list, events } of others) {
    client.reconnect();
    assert.deepEqual([shown(list), events.at(-1)?.kind], ["error", "failed"]);
    assert.equal(list.result.error?.message, "the user has signed out");
  }
  assert.deepEqual(spared.map(shown), ["loading", "loading", "loading"]);
});

test("a client that never had a token signs everybody out, but no visitor", async (t) => {
  const { launch } = await device(t);
  const others = [await launch(bob), await launch(jwt('{"role":"anon"}'))];
  await (await launch(() => null)).client.signOut();
  assert.deepEqual(
    others.map(({ list }) => shown(list)),
    ["error", "loading"],
  );
});

test("a client that is made right after a sign-out lives, and so does one after a clear", async (t) => {
  const { launch, tab } = await device(t);
  const store = tab();
  const done = (await launch(ann, store)).client.signOut();
  const next = await launch(ann, store);
  await done;
  await offlineStorage({ store }).clear();
  assert.equal(shown(next.list), "loading");
});

for (const era of ["1800000002000 0.5", "1800000002000 0.5 0.4 someone"]) {
  test(`a tab that got no notice finds a sign-out at its next save: ${era}`, async (t) => {
    const { launch, connect, pass, disk } = await device(t);
    const { list } = await launch();
    const node = await connect();
    disk.set("fanlight//era", era);
    node.step();
    await pass(100);
    assert.deepEqual([shown(list), node.closed], ["error", true]);
  });
}

test("a tab from before a sign-out leaves the next sign-in's rows and pins alone", async (t) => {
  const { launch, connect, pass, has, disk } = await device(t);
  const [ended, idle] = [await launch(), await launch(bob)];
  idle.client.disconnect();
  await (await launch()).client.signOut();
  const next = await launch(bob);
  void next.client.keep(notes);
  const node = await connect();
  node.step(...node.ids.map((id) => reset(id, ["1", "tap"])));
  await pass(1100);
  idle.client.keep(notes).catch(() => {});
  await ended.client.signOut();
  await pass(100);
  assert.deepEqual([has("tap"), [...disk.keys()].filter((key) => key.includes("/pin/")).length], [true, 1]);
});

test("a revocation drops and erases the rows, though no other token comes, and the client goes on with a later one", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  const tokens = [ann];
  const { list } = await launch(() => tokens.pop());
  const node = await connect();
  node.step();
  node.refuse("28000", 0, revoked);
  assert.equal(shown(list), "loading");
  await pass(3000);
  assert.deepEqual(["boiler", "gate"].filter(has), []);
  tokens.push(tokenOf("ann", { iat: 5 }));
  await pass(2100);
  const next = await connect();
  next.step(...next.ids.map((id) => reset(id, ["2", "roof"])));
  await pass(1100);
  assert.deepEqual([shown(list), has("roof"), next.requests.includes("resume")], ["live roof", true, false]);
});

test("rows that a slow store gives after a revocation do not show", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const tokens = [ann];
  const store = tab();
  const slow = async (key: string) => {
    if (key.includes("/rows/")) await new Promise((resolve) => setTimeout(resolve, 4000));
    return store.getItem(key);
  };
  const { list } = await launch(() => tokens.pop(), { ...store, getItem: slow });
  await pass(3000);
  (await connect()).refuse("28000", 0, revoked);
  await pass(2000);
  assert.equal(shown(list), "loading");
});
