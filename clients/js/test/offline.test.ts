import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { type TestContext, test } from "node:test";
import type { Cell, Writer } from "../src/bytes.js";
import { claimsOf } from "../src/claims.js";
import { heading } from "../src/hash.js";
import { type ClientEvent, type ClientOptions, type Subscription, sql } from "../src/index.js";
import { type OfflineOptions, offlineStorage, type Store } from "../src/offline/index.js";
import { sha256 } from "../src/sha256.js";
import { Views } from "../src/views.js";
import { end, fakeWorld, insert, jwt, patch, reset, stale, tokenOf } from "./fake.js";

const ann = tokenOf("ann");
const jobs = sql<{ title: string }>`SELECT id, title FROM jobs`;
const notes = sql<{ title: string }>`SELECT id, title FROM notes`;
const shown = ({ result }: Subscription<{ title: string }>) =>
  [result.state, ...result.rows.map(({ title }) => title)].join(" ");

/** A device on which ann has seen a job and a note, and closed the application. */
async function device(t: TestContext, options: OfflineOptions = {}) {
  const world = fakeWorld(t);
  const disk = new Map<string, string>();
  const tab = (): Store => ({
    getItem: async (key) => disk.get(key) ?? null,
    setItem: async (key, value) => disk.set(key, value),
    removeItem: async (key) => disk.delete(key),
    getAllKeys: async () => [...disk.keys()],
  });
  const launch = async (token: ClientOptions["token"] = ann, store = tab()) => {
    const client = world.client({ token, storage: offlineStorage({ store, ...options }) });
    const events: ClientEvent[] = [];
    client.onEvent((event) => events.push(event));
    const list = client.subscribe(jobs);
    await world.pass(10);
    return { client, list, events };
  };
  const { client } = await launch();
  client.subscribe(notes);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "boiler"]), reset(node.ids[1]!, ["1", "gate"]));
  client.close();
  await world.pass(10);
  return { ...world, disk, tab, launch, has: (text: string) => [...disk.values()].join().includes(text) };
}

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

for (const [history, left] of [
  [7n, []],
  [8n, ["boiler"]],
] as const) {
  test(`rows saved under other URLs go with a save from the same cluster only: history ${history}`, async (t) => {
    const world = await device(t);
    const visit = async (token: string) => {
      const client = world.client({ url: "ws://b", token, storage: offlineStorage({ store: world.tab() }) });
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

test("a tab that was still waiting for its token at a sign-out saves nothing", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  let arrive = (_: string) => {};
  const token = new Promise<string>((resolve) => {
    arrive = resolve;
  });
  const { list } = await launch(() => token);
  await (await launch()).client.signOut();
  arrive(ann);
  const node = await connect();
  node.step(reset(node.ids[0]!, ["1", "boiler"]));
  await pass(1100);
  assert.deepEqual([shown(list), has("boiler")], ["live boiler", false]);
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

test("a tab that was never served does not write older rows over newer ones", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  const idle = await launch();
  await launch();
  const node = await connect();
  node.step(reset(node.ids[0]!));
  await pass(10);
  idle.client.close();
  await pass(10);
  assert.ok(!has("boiler"));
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

test("a store that is damaged, full or silent costs only the saved rows", async (t) => {
  const { launch, connect, pass, has, tab, disk, sockets } = await device(t);
  const full = await launch(ann, { ...tab(), setItem: () => Promise.reject(new Error("full")) });
  const intact = [...disk];
  const node = await connect();
  node.step(reset(node.ids[0]!, ["2", "roof"]));
  await pass(10);
  assert.deepEqual([shown(full.list), has("boiler"), full.events.at(-1)?.kind], ["live roof", false, "unsaved"]);
  full.client.close();
  await pass(10);

  for (const [key, value] of intact) disk.set(key, value.replace("boiler", "broken"));
  const damaged = await launch();
  assert.equal(shown(damaged.list), "loading");
  damaged.client.close();

  const before = sockets.length;
  await launch(ann, { ...tab(), getItem: () => new Promise(() => {}) });
  await pass(3100);
  assert.equal(sockets.length, before + 1);
});

test("a wiped store does not undo a sign-out", async (t) => {
  const { launch, connect, pass, has, disk } = await device(t);
  const { events } = await launch();
  const node = await connect();
  await (await launch()).client.signOut();
  disk.clear();
  node.step(insert(node.ids[0]!, 0, ["2", "roof"]));
  await pass(100);
  assert.deepEqual([has("roof"), events.at(-1)?.kind], [false, "unsaved"]);
});

test("a tab that had no query at a sign-out saves nothing", async (t) => {
  const world = await device(t);
  const idle = world.client({ token: ann, storage: offlineStorage({ store: world.tab() }) });
  await (await world.launch()).client.signOut();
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

test("a tab whose rows have not changed replaces what a closed tab saved", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  await launch();
  const staying = await connect();
  staying.step();
  const { client } = await launch();
  client.subscribe(sql`SELECT id, title FROM secrets`);
  const node = await connect();
  node.step(reset(node.ids.at(-1)!, ["1", "revoked"]));
  client.close();
  await pass(10);
  assert.ok(has("revoked"));
  for (let second = 0; second < 7; second++) {
    staying.step();
    await pass(1000);
  }
  assert.deepEqual([has("revoked"), has("boiler")], [false, true]);
});

for (const closesQuery of [false, true]) {
  test(`a tab that has heard no node lately leaves another's save alone: ${closesQuery}`, async (t) => {
    const { launch, connect, pass, has } = await device(t);
    const idle = await launch();
    const first = await connect();
    first.step();
    await pass(1100);
    first.step();
    idle.client.disconnect();
    await pass(1500);
    const { client } = await launch();
    client.subscribe(sql`SELECT id, title FROM news`);
    const node = await connect();
    node.step(reset(node.ids.at(-1)!, ["1", "newest"]));
    node.step();
    client.close();
    await pass(10);
    assert.ok(has("newest"));
    if (closesQuery) idle.client.results.all[0]!.close();
    idle.client.close();
    await pass(10);
    assert.ok(has("newest"), "the older rows are back");
  });
}

test("the last save waits for no read, since a page that is being left gets no answer", async (t) => {
  const { launch, connect, pass, has, tab, disk } = await device(t);
  const store: Store = { ...tab(), peek: (key) => disk.get(key) };
  const { client } = await launch(ann, store);
  const node = await connect();
  store.getItem = () => new Promise(() => {});
  node.step(reset(node.ids[0]!));
  client.close();
  await pass(10);
  assert.deepEqual([has("boiler"), has("gate")], [false, true]);
});

test("rows that were saved with no era are erased", async (t) => {
  const { launch, has, disk } = await device(t);
  disk.delete("fanlight//era");
  assert.deepEqual([shown((await launch()).list), has("boiler")], ["loading", false]);
});

test("rows are not shown once a later save has begun, though that was cut short", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const store = tab();
  const { client } = await launch(ann, {
    ...store,
    setItem: (key, value) => key.includes("/rows/") || store.setItem(key, value),
  });
  const node = await connect();
  node.step(reset(node.ids[0]!));
  client.close();
  await pass(10);
  assert.equal(shown((await launch()).list), "loading");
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

test("a client that gives up erases rows whose user was not saved", async (t) => {
  const { launch, connect, pass, disk, has } = await device(t);
  for (const [key, value] of disk) disk.set(key, value.replace(/"user":"\w+",/, ""));
  await launch(tokenOf("ann", { tenant: "globex" }));
  (await connect()).refuse("28000");
  await pass(10);
  assert.ok(!has("boiler"));
});

test("rows that have not changed outlast a save that was cut short", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const store = tab();
  const { client } = await launch(ann, store);
  const node = await connect();
  node.step();
  await pass(1100);
  store.setItem = (key, value) => key.includes("/rows/") || tab().setItem(key, value);
  node.step();
  client.close();
  await pass(10);
  assert.equal(shown((await launch()).list), "stale boiler");
});

test("a store that throws at once gives unsaved, and nothing else", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const { events } = await launch(ann, { ...tab(), setItem: () => assert.fail("full") });
  (await connect()).step();
  await pass(100);
  assert.equal(events.filter(({ kind }) => kind === "unsaved").length, 1);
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

function recipe(whole: Cell[][], ...numbers: number[]): Uint8Array {
  const columns = [
    { name: "id", type: "bigint" },
    { name: "title", type: "text" },
  ];
  const encoded = whole.reduce((out: Writer, row) => out.row(row), heading(columns, whole.length)).bytes;
  return Uint8Array.from([...createHash("sha256").update(encoded).digest().subarray(0, 16), ...numbers]);
}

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
