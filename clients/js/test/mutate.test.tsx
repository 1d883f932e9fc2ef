import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { sql as expression } from "drizzle-orm";
import { integer, pgTable, QueryBuilder } from "drizzle-orm/pg-core";
import { type Client, type Mutation, type RowPatch, sql } from "../src/index.js";
import { type Page, useLivePages, useLiveQuery } from "../src/react.js";
import { end, fakeWorld, insert, move, reset, stale, tokenOf } from "./fake.js";
import { type Job, List, mount, twoLists } from "./page.js";

const list = (status: string) => sql<Job>`SELECT id, title FROM jobs WHERE status = ${status}`;

/** Starts a write whose answer the test gives. */
function begin(client: Client, optimistic: Mutation["optimistic"]) {
  let answer!: (position: string | Promise<string>) => void;
  const done = client.mutate({ optimistic, run: () => new Promise((resolve) => (answer = resolve)) });
  const fail = () => {
    answer(Promise.reject(new Error("denied")));
    return assert.rejects(done, /denied/);
  };
  return { done, answer, fail };
}

async function tally(t: TestContext) {
  const world = fakeWorld(t);
  const client = world.client();
  const subscription = client.subscribe(list("open"));
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "I"]));
  const seen: string[] = [];
  subscription.onChange(({ rows, state }) => {
    const text = rows[0]?.title ?? state;
    if (text !== seen.at(-1)) seen.push(text);
  });
  const addOne = () =>
    begin(client, ({ patch }) => patch(list("open"), (_, [row]) => [{ id: 1n, title: `${row!.title}I` }]));
  const heartbeat = async () => {
    await world.pass(10);
    node.step();
    await world.pass(10);
  };
  return { client, node, seen, addOne, heartbeat };
}

test("a write shows in all hooks in one render, under others' commits, and settles with no flicker", async (t) => {
  const { world, client, app, node, open, done } = await twoLists(t);
  const write = begin(client, ({ patch }) => {
    patch(list("open"), (rows) => rows.map((job) => (job.id === 1n ? { ...job, title: "A" } : job)));
    patch(list("done"), (rows) => [{ id: 3n, title: "c" }, ...rows.filter(({ id }) => id !== 3n)]);
  });
  await world.pass(20);
  node.step(move(open, 1, 1, "B"));
  await world.pass(40);
  write.answer("0/3");
  await world.pass(1);
  node.step(move(open, 0, 0, "A"), insert(done, 0, ["3", "c"]));
  await write.done;
  node.step(move(open, 0, 0, "z"));
  await world.pass(40);
  const changes = app.commits.filter((text, i) => text !== app.commits[i - 1]);
  assert.deepEqual(changes, ["live[Ab]live[c]", "live[AB]live[c]", "live[zB]live[c]"]);
});

test("overlapping writes count once, though their commits come first and their answers out of order", async (t) => {
  const { node, seen, addOne, heartbeat } = await tally(t);
  const [first, second] = [addOne(), addOne()];
  node.step(move(node.ids[0]!, 0, 0, "II"));
  node.step(move(node.ids[0]!, 0, 0, "III"));
  for (const write of [second, first]) {
    write.answer("0/3");
    await heartbeat();
    await write.done;
  }
  node.step(move(node.ids[0]!, 0, 0, "X"));
  assert.deepEqual(seen, ["II", "III", "X"]);
});

test("a failed write is taken back, also from under a later one", async (t) => {
  const { seen, addOne } = await tally(t);
  for (const write of [addOne(), addOne()]) await write.fail();
  assert.deepEqual(seen, ["II", "III", "II", "I"]);
});

test("a patch that throws is an error while it lasts, and no patch outlives its rows", async (t) => {
  const { client, node, seen, addOne } = await tally(t);
  await begin(client, ({ patch }) => patch(list("open"), () => assert.fail())).fail();
  addOne();
  node.step(end(node.ids[0]!, "42501"));
  assert.deepEqual(seen, ["error", "I", "II", "error"]);
});

test("other claims drop the patches", async (t) => {
  const { client, node, seen, addOne } = await tally(t);
  addOne();
  client.setToken(tokenOf("bob"));
  node.acceptToken();
  node.step((out) => out.byte(2).uint(node.ids[0]!).string("claims").string("cursor").uint(0).uint(0));
  assert.deepEqual(seen, ["II", "live"]);
});

test("patchAll reaches each query of a text, and gives its parameters", async (t) => {
  const { world, client, app } = await twoLists(t);
  begin(client, ({ patchAll }) => patchAll(list(""), (_rows, _before, [status]) => [{ id: 1n, title: status! }]));
  await world.pass(1);
  assert.deepEqual(app.commits, ["live[open]live[done]"]);
});

const jobs = pgTable("jobs", { id: integer() });
const title = expression`title`.mapWith((text: string) => text.toUpperCase());
const loud = new QueryBuilder().select({ id: jobs.id, title }).from(jobs);
const page = ({ after, through, limit }: Partial<Page<Job>>) =>
  sql<Job>`SELECT ${after?.id ?? null}, ${through?.id ?? null}, ${limit}`;
const Both = () => [...useLiveQuery(loud).rows, ...useLivePages<Job>(page).rows].map((job) => job.title).join();

test("patches meet Drizzle's converted rows, and an endless list whole", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const app = mount(t, client);
  app.render(<Both />);
  const node = await world.connect();
  node.step(...node.ids.map((id) => reset(id, ["1", "a"])));
  await world.pass(20);
  begin(client, ({ patch }) => {
    patch(loud, (rows) => rows.map((job) => ({ ...job, title: `${job.title}!` })));
    patch(page({ limit: 50 }), (rows) => [...rows, { id: 2n, title: "b" }]);
  });
  await world.pass(1);
  assert.equal(app.page.textContent, "A!,a,b");
});

test("a write that follows another at once counts from its outcome", async (t) => {
  const { world, client, app, node, open } = await twoLists(t);
  const extend = () =>
    begin(client, ({ patch }) => patch(list("open"), (_, [job]) => [{ id: 1n, title: `${job!.title}+` }]));
  const first = extend();
  void first.done.then(extend);
  first.answer("0/2");
  await world.pass(1);
  node.step(move(open, 0, 0, "a+"));
  await world.pass(40);
  assert.equal(app.page.textContent, "live[a++]live[]");
});

test("rows that first load during a write are not patched, since they may hold it", async (t) => {
  const { client, node, addOne } = await tally(t);
  addOne();
  const late = client.subscribe(list("open"));
  node.step(reset(node.ids[1]!, ["1", "II"]));
  assert.equal(late.result.rows[0]!.title, "II");
});

for (const slow of ["open", "done"]) {
  test(`a settled write's row can be deleted while an earlier write to the ${slow} list lasts`, async (t) => {
    const { world, client, app, node, open } = await twoLists(t);
    const add = (status: string, job: Job) =>
      begin(client, ({ patch }) =>
        patch(list(status), (rows) => (rows.some(({ id }) => id === job.id) ? rows : [...rows, job])),
      );
    add(slow, { id: 8n, title: "V" });
    const quick = add("open", { id: 9n, title: "R" });
    quick.answer("0/2");
    await world.pass(10);
    node.step(insert(open, 2, ["9", "R"]));
    await quick.done;
    node.step(reset(open, ["1", "a"]));
    await world.pass(40);
    assert.equal(app.page.textContent, slow === "open" ? "live[aV]live[]" : "live[a]live[V]");
  });
}

test("a refresh that resets a query of the token's times keeps the patches", async (t) => {
  const { client, node, seen, addOne } = await tally(t);
  client.subscribe(sql`SELECT auth.jwt() ->> 'exp'`);
  addOne();
  client.setToken("a later token");
  node.acceptToken();
  node.step((out) => out.byte(2).uint(node.ids[1]!).string("claims").string("cursor").uint(0).uint(0));
  node.step(move(node.ids[0]!, 0, 0, "X"));
  assert.deepEqual(seen, ["II"]);
});

test("a patch does not pass to another tenant's rows while nobody looks", async (t) => {
  const world = fakeWorld(t);
  const client = world.client({ token: tokenOf("ann", { org: 1 }) });
  const subscription = client.subscribe(list("open"));
  let node = await world.connect();
  node.step(reset(node.ids[0]!));
  begin(client, ({ patch }) => patch(list("open"), () => [{ id: 1n, title: "guess" }]));
  client.disconnect();
  client.setToken(tokenOf("ann", { org: 2 }));
  client.reconnect();
  node = await world.connect();
  node.step(reset(node.ids[0]!));
  assert.deepEqual([subscription.result.state, subscription.result.rows], ["live", []]);
});

test("a patch spares a select of the same text whose rows have other keys", async (t) => {
  const { client, node } = await tally(t);
  const named = new QueryBuilder().select({ id: jobs.id }).from(jobs);
  const both = [client.subscribe(named), client.subscribe(new QueryBuilder().select({ value: jobs.id }).from(jobs))];
  node.step(...node.ids.slice(1).map((id) => reset(id)));
  begin(client, ({ patchAll }) => patchAll(named, () => [{ id: 1 }]));
  assert.deepEqual(
    both.map(({ result }) => result.rows),
    [[{ id: 1 }], []],
  );
});

test("a settled patch that sorts repeats no row while an earlier write lasts", async (t) => {
  const { world, client, app, node, open } = await twoLists(t);
  const rename = (...titles: string[]) =>
    begin(client, ({ patch }) =>
      patch(list("open"), (rows) =>
        rows
          .map((job) => (titles[Number(job.id) - 1] ? { ...job, title: titles[Number(job.id) - 1]! } : job))
          .sort((a, b) => a.title.localeCompare(b.title)),
      ),
    );
  rename("z");
  const swap = rename("c", "d");
  swap.answer("0/2");
  await world.pass(10);
  node.step(reset(open, ["1", "c"], ["2", "d"]));
  await swap.done;
  await world.pass(40);
  assert.equal(app.page.textContent, "live[cd]live[]");
});

const ids = (rows: readonly Job[]) => rows.map(({ id }) => id).join();
const retitle = (values: object) => (rows: readonly Job[]) =>
  rows.map((job) => (job.id === 2n ? { ...job, ...values } : job));

/** What shows behind a slow write, once a quick one has arrived and the rows have changed again. */
async function afterOverlap(t: TestContext, slow: RowPatch<Job>, quick: RowPatch<Job>, ...results: string[][][]) {
  const world = fakeWorld(t);
  const client = world.client();
  const jobs = client.subscribe(list("open"));
  const node = await world.connect();
  const next = () => node.step(reset(node.ids[0]!, ...results.shift()!));
  next();
  begin(client, ({ patch }) => patch(list("open"), slow));
  const { answer, done } = begin(client, ({ patch }) => patch(list("open"), quick));
  answer("0/2");
  await world.pass(10);
  next();
  await done;
  next();
  return jobs.result.rows;
}

const [one, two, nine] = [
  ["1", "a"],
  ["2", "b"],
  ["9", "new"],
];

test("a settled patch that keeps to a limit brings back no revoked row", async (t) => {
  const remove: RowPatch<Job> = (rows) => rows.filter(({ id }) => id !== 2n);
  const add: RowPatch<Job> = (rows) => (rows[0]?.id === 9n ? rows : [{ id: 9n, title: "new" }, ...rows].slice(0, 2));
  assert.equal(ids(await afterOverlap(t, remove, add, [two, one], [nine, two], [two, one])), "2,1");
});

test("a settled patch hides no later change of a row that an earlier one guesses at", async (t) => {
  const results = ["b", "first", "second"].map((title) => [["2", title]]);
  const rows = await afterOverlap(t, retitle({ photo: "a.jpg" }), retitle({ title: "first" }), ...results);
  assert.deepEqual(rows, [{ id: 2n, title: "second", photo: "a.jpg" }]);
});

test("a write amid a refresh shows at once, and until the node replaces the rows", async (t) => {
  const { client, node, seen, addOne } = await tally(t);
  client.setToken(tokenOf("ann", { aal: 2 }));
  addOne();
  assert.deepEqual(seen, ["II"]);
  node.acceptToken();
  client.subscribe(list("unrelated"));
  node.step(reset(node.ids[1]!));
  node.step(move(node.ids[0]!, 0, 0, "X"));
  node.step(reset(node.ids[0]!, ["1", "other"]));
  assert.deepEqual(seen, ["II", "other"]);
});

test("a hook that mounts during a write counts from the same rows as the others", async (t) => {
  const { world, client, app, node, open } = await twoLists(t);
  begin(client, ({ patch }) => patch(list("open"), (_, [job]) => [{ id: 1n, title: `${job!.title}+` }]));
  node.step(move(open, 0, 0, "x"));
  await world.pass(40);
  app.render(["a", "new"].map((key) => <List key={key} status="open" />));
  assert.equal(app.page.textContent, "live[a+]live[a+]");
});

test("a patch goes with its own result's write, while a migration holds up another result", async (t) => {
  const { client, node, seen, addOne, heartbeat } = await tally(t);
  client.subscribe({ sql: "copied" });
  const [own, copied] = node.ids as [number, number];
  node.step(reset(copied));
  node.step(stale(copied));
  const { answer, done } = addOne();
  answer("0/4");
  await heartbeat();
  node.step(move(own, 0, 0, "later"));
  assert.deepEqual(seen.at(-1), "later");
  node.step(reset(copied));
  await done;
});
