// Queries that stay saved after they were closed.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Client, sql } from "../src/index.js";
import type { LiveQuery } from "../src/livequery.js";
import { Views } from "../src/views.js";
import { ann, device, jobs, notes, shown } from "./device.js";
import { end, type FakeSocket, insert, reset, stale, tokenOf } from "./fake.js";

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

/** Ann keeps three queries, with room for no closed one, and closes the application. */
async function keepThree(t: TestContext) {
  const world = await device(t, { keep: 0 });
  const { client } = await world.launch();
  const node = await world.connect();
  node.step();
  const done = [1, 2, 3].map((n) => client.keep(numbered(n), n === 3 ? { forMs: 60_000 } : {}));
  node.step(...node.ids.slice(-3).map((id, i) => reset(id, ["1", `kept${i + 1}`])));
  await Promise.all(done);
  client.close();
  await world.pass(10);
  /** Runs it again until restored queries have lost their grace, and gives which are still saved. */
  const visit = async (act = (_: Client, __: FakeSocket): unknown => undefined) => {
    const { client } = await world.launch();
    const node = await world.connect();
    node.step();
    await act(client, node);
    for (let second = 0; second < 12; second++) {
      node.step();
      await world.pass(1000);
    }
    client.close();
    await world.pass(10);
    return ["kept1", "kept2", "kept3"].filter(world.has);
  };
  return { ...world, visit };
}

const numbered = (n: number) => sql<{ title: string }>`SELECT id, title FROM jobs WHERE id = ${n}`;

test("a kept query opens offline and outlasts restarts, until its time is over or it is let go", async (t) => {
  const { visit, sleep, launch } = await keepThree(t);
  assert.deepEqual(await visit((client) => client.subscribe(numbered(1)).close()), ["kept1", "kept2", "kept3"]);
  const [own, other] = [await launch(), await launch(tokenOf("bob"))];
  assert.deepEqual(
    [own, other].map(({ client }) => shown(client.subscribe(numbered(2)))),
    ["stale kept2", "loading"],
  );
  for (const { client } of [own, other]) client.close();
  sleep(60_000);
  assert.deepEqual(await visit((client) => client.keep(numbered(1), { forMs: 0 })), ["kept2"]);
  sleep(86_400_000);
  assert.deepEqual(await visit(), []);
});

test("a kept query whose screen closes amid a migration is asked for again", async (t) => {
  const { visit } = await keepThree(t);
  const saved = await visit((client, node) => {
    const screen = client.subscribe(numbered(1));
    node.step(stale((screen as LiveQuery).id));
    screen.close();
    node.step(reset(node.ids.at(-1)!, ["1", "kept1"]));
  });
  assert.deepEqual(saved, ["kept1", "kept2", "kept3"]);
});

test("keep rejects with the query's error, at a close, and with no storage", async (t) => {
  const world = await device(t);
  const { client } = await world.launch();
  const node = await world.connect();
  const [refused, unanswered] = [client.keep(numbered(1)), client.keep(numbered(2))];
  node.step(end(node.ids.at(-2)!, "42501"));
  await assert.rejects(refused, { code: "42501" });
  client.close();
  await assert.rejects(unanswered, { code: "08003" });
  await assert.rejects(world.client().keep(jobs), /needs a storage/);
});

test("a query that is kept offline is still kept in the next run, whether or not it had rows", async (t) => {
  const { launch, connect, pass, has } = await device(t, { keep: 0 });
  const offline = (await launch()).client;
  await offline.keep(notes);
  const unanswered = offline.keep(numbered(1));
  await pass(10);
  offline.close();
  await assert.rejects(unanswered, { code: "08003" });

  await launch();
  const node = await connect();
  node.step(reset(node.ids.at(-1)!, ["1", "kept1"]));
  for (let second = 0; second < 12; second++) {
    node.step();
    await pass(1000);
  }
  assert.deepEqual(["boiler", "gate", "kept1"].filter(has), ["boiler", "gate", "kept1"]);
});

test("a kept query outlasts another tab's save, and goes with its error or a sign-out", async (t) => {
  const { launch, connect, pass, has } = await device(t, { keep: 0 });
  const other = (await launch()).client;
  const otherNode = await connect();
  const { client } = await launch();
  const node = await connect();
  node.step();
  const done = [1, 2].map((n) => client.keep(sql`SELECT 'pinned' || ${`pin${n}`}`));
  node.step(...node.ids.slice(-2).map((id) => reset(id)));
  await Promise.all(done);
  client.close();
  await pass(10);
  for (const id of ["2", "3"]) otherNode.step(insert(otherNode.ids[0]!, 0, [id, "roof"]));
  other.close();
  await pass(10);

  const next = (await launch()).client;
  const nextNode = await connect();
  assert.equal(next.results.all.filter(({ query }) => query.sql.includes("pinned")).length, 2);
  nextNode.step();
  nextNode.step(end(nextNode.ids.at(-1)!, "42501"));
  await pass(1100);
  assert.equal(["pin1", "pin2"].filter(has).length, 1);
  await next.signOut();
  assert.ok(!has("pinned"));
});

for (const [screen, opens] of [
  ["boiler", "stale boiler"],
  ["roof", "loading"],
] as const) {
  test(`a kept query's saved rows stand until it has loaded again, and no row that has gone: ${screen}`, async (t) => {
    const { launch, connect, pass } = await keepThree(t);
    const { client, list } = await launch();
    const node = await connect();
    node.step();
    for (const [token, title] of [
      [tokenOf("ann", { tenant: 2 }), "other"],
      [tokenOf("ann"), screen],
    ] as const) {
      client.setToken(token);
      node.acceptToken();
      node.step(reset((list as LiveQuery).id, ["1", title]));
      await pass(1100);
      node.step();
      await pass(1100);
    }
    client.close();
    await pass(10);
    const next = await launch();
    assert.deepEqual([next.list, next.client.subscribe(numbered(1))].map(shown), [opens, "stale kept1"]);
  });
}

test("at the user's limit a kept query goes after the closed ones, and with an event", async (t) => {
  const { launch, connect, pass } = await device(t);
  const { client, events } = await launch();
  const node = await connect();
  node.step();
  const done = client.keep(numbered(1));
  node.step(reset(node.ids.at(-1)!));
  await done;
  const meetLimit = async () => {
    node.step(end(node.ids.at(-1)!, "54000", 0, "the user's queries take too much"));
    await pass(10);
    return [
      client.results.all.map(({ query }) => query.sql.slice(22)),
      events.filter(({ kind }) => kind === "unsaved").length,
    ];
  };
  assert.deepEqual(await meetLimit(), [["jobs", "jobs WHERE id = $1"], 0]);
  assert.deepEqual(await meetLimit(), [["jobs"], 1]);
});
