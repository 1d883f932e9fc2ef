import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { inspect } from "node:util";
import { sql as expression, relations } from "drizzle-orm";
import {
  bigint,
  customType,
  integer,
  type PgColumnBuilderBase,
  pgTable,
  QueryBuilder,
  timestamp,
} from "drizzle-orm/pg-core";
import { drizzle } from "drizzle-orm/pg-proxy";
import { Window } from "happy-dom";
import { CamelCasePlugin, Kysely, PostgresDialect } from "kysely";
import { Activity, memo, Profiler, type ReactNode, StrictMode, useCallback, useLayoutEffect, useState } from "react";
import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import { renderToString } from "react-dom/server";
import { type Client, type FanlightError, sql } from "../src/index.js";
import { FanlightProvider, useLivePages, useLiveQuery } from "../src/react.js";
import { PreciseDate } from "../src/timestamp.js";
import { end, fakeWorld, insert, move, reset, resetOfTypes } from "./fake.js";

const window = new Window();
Object.assign(globalThis, { window });

interface Job {
  id: bigint;
  title: string;
}

let rowRenders = 0;

const Title = memo(({ job }: { job: Job }) => {
  rowRenders++;
  return job.title;
});

function List({ status, keepPrevious }: { status?: string; keepPrevious?: boolean }) {
  const { state, rows } = useLiveQuery(!!status && sql<Job>`SELECT id, title FROM jobs WHERE status = ${status}`, {
    keepPrevious,
  });
  return (
    <p>
      {state}[
      {rows.map((job) => (
        <Title key={job.id} job={job} />
      ))}
      ]
    </p>
  );
}

/** `commits` has the page's text after each time that React changed it. */
function mount(t: TestContext, client: Client) {
  const page = window.document.createElement("div");
  const root = createRoot(page as unknown as Element);
  const commits: string[] = [];
  const render = (children: ReactNode, provided = client) =>
    flushSync(() =>
      root.render(
        <FanlightProvider client={provided}>
          <Profiler id="page" onRender={() => commits.push(page.textContent)}>
            {children}
          </Profiler>
        </FanlightProvider>,
      ),
    );
  t.after(() => root.unmount());
  return { page, commits, render };
}

const both = () => [<List key="a" status="open" />, <List key="b" status="done" />];

async function twoLists(t: TestContext) {
  const world = fakeWorld(t);
  const client = world.client();
  const app = mount(t, client);
  app.render(both());
  const node = await world.connect();
  const [open, done] = node.ids as [number, number];
  node.step(reset(open, ["1", "a"], ["2", "b"]), reset(done));
  await world.pass(20);
  assert.deepEqual(app.commits.splice(0), ["loading[]loading[]", "live[ab]live[]"]);
  return { world, client, app, node, open, done };
}

test("one transaction is one render of all hooks, and only changed rows render", async (t) => {
  const { world, app, node, open, done } = await twoLists(t);
  rowRenders = 0;
  node.step(move(open, 1, 0, "B"), insert(done, 0, ["3", "c"]));
  await world.pass(20);
  node.step();
  await world.pass(20);
  assert.deepEqual([app.commits, rowRenders], [["live[Ba]live[c]"], 2]);
});

test("a render for another reason never sees half a transaction", async (t) => {
  const { world, app, node, open, done } = await twoLists(t);
  const [, unchanged] = both();
  app.render(both().with(1, unchanged!));
  node.step(insert(open, 0, ["3", "c"]), insert(done, 0, ["3", "c"]));
  app.render(both().with(1, unchanged!));
  await world.pass(20);
  assert.deepEqual([...new Set(app.commits)], ["live[ab]live[]", "live[cab]live[c]"]);
});

test("a thousand steps a second are at most one render a frame", async (t) => {
  const { world, app, node, open } = await twoLists(t);
  for (let i = 1; i <= 1000; i++) {
    node.step(move(open, 0, 0, String(i)));
    await world.pass(1);
  }
  await world.pass(20);
  assert.equal(app.page.textContent, "live[1000b]live[]");
  assert.ok(app.commits.length > 30 && app.commits.length <= 64, `${app.commits.length} renders`);
});

test("a hidden page shows a step without waiting for a timer", async (t) => {
  const { world, app, node, done } = await twoLists(t);
  await world.pass(300);
  Object.assign(globalThis, { document: { hidden: true } });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
  node.step(insert(done, 0, ["3", "c"]));
  await new Promise(setImmediate);
  assert.equal(app.page.textContent, "live[ab]live[c]");
});

test("after waitFor, the page shows the write", async (t) => {
  const { client, app, node, done } = await twoLists(t);
  const waiting = client.waitFor("0/2");
  node.step(insert(done, 0, ["3", "c"]));
  await waiting;
  assert.equal(app.page.textContent, "live[ab]live[c]");
});

test("a render just after a sleep is stale", async (t) => {
  const { world, app } = await twoLists(t);
  world.sleep(10_000);
  app.render(both());
  assert.equal(app.page.textContent, "stale[ab]stale[]");
});

test("stale and error are shown", async (t) => {
  const { world, app, node } = await twoLists(t);
  await world.pass(2100);
  node.refuse("28000");
  await world.pass(20);
  assert.deepEqual(app.commits, ["stale[ab]stale[]", "error[]error[]"]);
});

test("other parameters or another client never show the old rows", async (t) => {
  const { world, app } = await twoLists(t);
  app.render(both().with(0, <List key="a" status="started" />));
  app.render(both(), world.client());
  assert.deepEqual(app.commits, ["loading[]live[]", "loading[]loading[]"]);
});

test("equal queries share a subscription, which ends after its last component", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<List status="open" />);
  const node = await world.connect();
  app.render(
    <StrictMode>
      <List status="open" />
      <List status="open" />
      <List />
    </StrictMode>,
  );
  node.step(reset(node.ids[0]!, ["1", "a"]));
  await world.pass(1100);
  assert.equal(app.page.textContent, "live[a]live[a]loading[]");
  app.render(null);
  await world.pass(1100);
  const requests = node.requests.filter((name) => name !== "ping");
  // The node has been silent for 1.5 s by then, so the client asks for progress.
  assert.deepEqual(requests, ["hello", "subscribe", "await", "unsubscribe"]);
});

test("a query that passes a limit beside unmounted ones takes their place, once", async (t) => {
  const { world, app, node } = await twoLists(t);
  app.render(["late", "huge"].map((status) => <List key={status} status={status} />));
  node.requests.length = 0;
  node.step(end(node.ids[2]!, "54000"), end(node.ids[3]!, "54000"));
  await world.pass(50);
  assert.deepEqual(node.requests, [...Array(4).fill("unsubscribe"), "subscribe", "subscribe"]);
  node.step(reset(node.ids[4]!, ["1", "a"]), end(node.ids[5]!, "54000"));
  await world.pass(1100);
  assert.deepEqual([app.commits, node.ids.length], [["loading[]loading[]", "live[a]error[]"], 6]);
});

function Paged() {
  const { state, rows } = useLivePages<Job>(({ after, through }) => ({
    sql: "SELECT id, title FROM jobs($1, $2)",
    params: [after?.id ?? null, through?.id ?? null],
  }));
  return `${state}[${rows.map((job) => job.title)}]`;
}

/** Like a tab, which does not render when it is shown. */
const inActivity = (mode: "visible" | "hidden", child: ReactNode) => (
  <Activity key="tab" mode={mode}>
    {child}
  </Activity>
);

/** Lets React run what it has put off. */
async function settle(world: ReturnType<typeof fakeWorld>) {
  for (let turn = 0; turn < 5; turn++) await world.pass(10);
}

function Tab({ mode, paint, children }: { mode: "visible" | "hidden"; paint(): void; children: ReactNode }) {
  useLayoutEffect(() => queueMicrotask(paint));
  return inActivity(mode, children);
}

function Why() {
  const { state, error } = useLiveQuery(sql`SELECT id, title FROM jobs WHERE status = ${"open"}`);
  return `${state} ${(error as FanlightError | undefined)?.code}`;
}

for (const [hook, list] of Object.entries({
  useLiveQuery: (key: string) => <List key={key} status="open" />,
  useLivePages: (key: string) => <Paged key={key} />,
})) {
  test(`a new ${hook} asks again for a query that has failed, and does not show the old error`, async (t) => {
    const world = fakeWorld(t);
    const app = mount(t, world.client());
    app.render([list("a")]);
    const node = await world.connect();
    node.step(end(node.ids[0]!, "22012"));
    await world.pass(1050);
    app.commits.length = 0;

    app.render([list("a"), list("b"), list("c")]);
    await world.pass(50);
    node.step(end(node.ids[1]!, "22012"));
    await world.pass(50);
    assert.deepEqual([...new Set(app.commits)], ["error[]loading[]loading[]", "error[]error[]error[]"]);

    app.render([list("mounted by the error")]);
    await world.pass(1000);
    assert.deepEqual([app.page.textContent, node.ids.length], ["error[]", 2]);

    app.commits.length = 0;
    app.render([list("d")]);
    node.step(reset(node.ids[2]!, ["1", "a"]));
    await world.pass(50);
    assert.deepEqual([...new Set(app.commits)], ["loading[]", "live[a]"]);
  });

  test(`a new ${hook} that asks again in an outage says so, and leaves others their error`, async (t) => {
    const world = fakeWorld(t);
    const app = mount(t, world.client());
    app.render([list("a")]);
    const node = await world.connect();
    node.step(end(node.ids[0]!, "22012"));
    await world.pass(1050);
    app.render([list("a"), list("b"), <Why key="why" />]);
    for (let ms = 0; ms < 6000; ms += 50) {
      world.sockets.at(-1)!.onclose();
      await world.pass(50);
    }
    assert.equal(app.page.textContent, "error[]loading[]loading 08001");

    await world.pass(2100);
    const next = await world.connect();
    next.step(...next.ids.map((id) => reset(id, ["1", "a"])));
    await world.pass(50);
    assert.equal(app.page.textContent, "live[a]live[a]live undefined");
  });

  test(`a ${hook} that is shown again without a render has no old rows when the page is painted`, async (t) => {
    const world = fakeWorld(t);
    const client = world.client();
    const page = window.document.createElement("div");
    const root = createRoot(page as unknown as Element);
    t.after(() => root.unmount());
    const painted: string[] = [];
    const tab = list("a");
    // Under flushSync, React would run all effects before the paint.
    const show = (mode: "visible" | "hidden") => {
      root.render(
        <FanlightProvider client={client}>
          <Tab mode={mode} paint={() => painted.push(page.textContent)}>
            {tab}
          </Tab>
        </FanlightProvider>,
      );
      return settle(world);
    };
    await show("visible");
    const node = await world.connect();
    node.step(reset(node.ids[0]!, ["1", "a"]));
    await settle(world);
    assert.equal(page.textContent, "live[a]");
    await show("hidden");
    await world.pass(1100);
    await show("visible");
    assert.equal(painted.at(-1), "loading[]");
  });

  test(`a new ${hook} of a closed client has its error`, async (t) => {
    const world = fakeWorld(t);
    const client = world.client();
    const app = mount(t, client);
    app.render([list("a")]);
    client.close();
    await world.pass(1050);
    app.render([list("a"), list("b")]);
    await world.pass(50);
    assert.equal(app.page.textContent, "error[]error[]");
  });
}

test("a list of pages is stale just after a sleep, and has no old rows when it is shown again", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (mode: "visible" | "hidden") =>
    app.render(
      <Activity mode={mode}>
        <Paged />
      </Activity>,
    );
  show("visible");
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  await world.pass(20);
  world.sleep(10_000);
  show("visible");
  assert.equal(app.page.textContent, "stale[a]");

  show("hidden");
  await world.pass(1100);
  app.commits.length = 0;
  show("visible");
  assert.deepEqual([...new Set(app.commits)], ["loading[]"]);
});

test("a hook that is shown again without a render has no old rows", async (t) => {
  const { world, app, node, open } = await twoLists(t);
  const [beside] = both();
  app.render([beside, inActivity("visible", <List status="open" />)]);
  const tab = <List status="open" />;
  for (const mode of ["visible", "hidden"] as const) {
    app.render([beside, inActivity(mode, tab)]);
    await settle(world);
  }
  node.step(move(open, 0, 0, "A"));
  await settle(world);
  app.render([beside, inActivity("visible", tab)]);
  await settle(world);
  assert.equal(app.page.textContent, "live[Ab]live[Ab]");
});

test("a hook that is shown again without a render keeps no rows of a former user", async (t) => {
  const world = fakeWorld(t);
  const client = world.client({ token: "ann" });
  const app = mount(t, client);
  app.render(inActivity("visible", <List status="open" keepPrevious />));
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "ann's"]));
  await settle(world);
  app.render(inActivity("visible", <List status="done" keepPrevious />));
  const tab = <List status="done" keepPrevious />;
  for (const mode of ["visible", "hidden"] as const) {
    app.render(inActivity(mode, tab));
    await settle(world);
  }
  client.setToken("bob");
  await settle(world);
  app.render(inActivity("visible", tab));
  await settle(world);
  assert.equal(app.page.textContent, "loading[]");
});

test("on a server it is loading, and does not connect", async (t) => {
  const world = fakeWorld(t);
  const html = renderToString(<FanlightProvider client={world.client()}>{both()}</FanlightProvider>);
  await world.pass(100);
  assert.match(html, /^<p>loading/);
  assert.equal(world.sockets.length, 0);
  assert.throws(() => renderToString(<List />), /FanlightProvider/);
});

test("keepPrevious shows the last query's rows while the next loads, but never another client's", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<List status="open" keepPrevious />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  await world.pass(20);
  app.render(<List status="late" keepPrevious />);
  app.render(<List status="done" keepPrevious />);
  await world.pass(20);
  assert.equal(app.page.textContent, "loading[a]");
  node.step(reset(node.ids.at(-1)!, ["2", "b"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "live[b]");
  app.render(<List status="done" keepPrevious />, world.client());
  assert.equal(app.page.textContent, "loading[]");
});

/** Shows ann's row under keepPrevious. */
async function keptList(t: TestContext) {
  const world = fakeWorld(t);
  const client = world.client({ token: "ann" });
  const { page, render } = mount(t, client);
  const show = (status: string) => render(<List status={status} keepPrevious />);
  show("open");
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "ann's"]));
  await world.pass(50);
  return { world, client, page, show, node };
}

test("keepPrevious drops the rows that a node took back", async (t) => {
  const { world, page, node } = await keptList(t);
  node.step((out) => out.byte(3).uint(node.ids[0]!).string("55006").string("the table is being copied").uint(500));
  await world.pass(100);
  assert.equal(page.textContent, "loading[]");
});

test("keepPrevious drops the rows of a former query when the token changes", async (t) => {
  const { world, client, page, show } = await keptList(t);
  show("done");
  assert.equal(page.textContent, "loading[ann's]");
  client.setToken("bob");
  await world.pass(100);
  assert.equal(page.textContent, "loading[]");
});

test("keepPrevious drops rows that it kept before a node accepted the token", async (t) => {
  const { world, client, page, show, node } = await keptList(t);
  client.setToken("bob");
  await world.pass(100);
  show("done");
  node.acceptToken();
  await world.pass(100);
  assert.equal(page.textContent, "loading[]");
});

test("keepPrevious keeps rows through several changes of the query, also after a refresh", async (t) => {
  const { world, client, page, show, node } = await keptList(t);
  client.setToken("ann again");
  node.acceptToken();
  await world.pass(100);
  for (const status of ["done", "late", "open"]) {
    show(status);
    await world.pass(1100);
    node.pong();
    assert.equal(page.textContent, "loading[ann's]");
  }
});

const results = new Set<unknown>();

function Price({ rate }: { rate: number }) {
  const price = expression`id`.mapWith((id) => Number(id) * rate);
  const result = useLiveQuery(new QueryBuilder().select({ price, title: expression`title` }).from(expression`jobs`));
  results.add(result);
  return `[${result.rows.map((row) => row.price)}]`;
}

test("each hook converts its rows with its own mapWith, and keeps them while that gives the same", async (t) => {
  const prices = (...rates: number[]) => ["a", "b"].map((key, i) => <Price key={key} rate={rates[i]!} />);
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(prices(1, 150));
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, node.ids.length], ["[10][1500]", 1]);
  const before = results.size;
  app.render(prices(1, 150));
  assert.equal(results.size, before);
  app.render(prices(2, 150));
  assert.equal(app.page.textContent, "[20][1500]");
});

function Age({ seen, rate }: { seen: Set<unknown>; rate: number }) {
  const age = expression`id`.mapWith(() => Math.random());
  const rates = expression`title`.mapWith(() => new Set([rate]));
  const drawn = useLiveQuery(new QueryBuilder().select({ age, title: expression`title` }).from(expression`jobs`));
  const { rows } = useLiveQuery(new QueryBuilder().select({ id: expression`id`, rates }).from(expression`rates`));
  seen.add(drawn);
  return rows.flatMap((row) => [...row.rates]).join();
}

test("a mapWith that never gives the same twice makes no new result, and one that gives a Set does", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const seen = new Set<unknown>();
  app.render(<Age seen={seen} rate={1} />);
  const node = await world.connect();
  node.step(...node.ids.map((id) => reset(id, ["10", "a"])));
  await world.pass(20);
  const before = seen.size;
  app.render(<Age seen={seen} rate={7} />);
  assert.deepEqual([seen.size, app.page.textContent], [before, "7"]);
});

function Lazy({ rate, seen }: { rate: number; seen?: Set<unknown> }) {
  const price = expression`id`.mapWith(useCallback((id: unknown) => () => Number(id) * rate, [rate]));
  const { rows } = useLiveQuery(new QueryBuilder().select({ price, title: expression`title` }).from(expression`jobs`));
  for (const row of rows) seen?.add(row);
  return `[${rows.map((row) => row.price())}]`;
}

test("each hook has its own values that have no JSON form, and keeps a row that has not changed", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const seen = new Set<unknown>();
  const show = () => app.render([<Lazy key="a" rate={1} />, <Lazy key="b" rate={150} seen={seen} />]);
  show();
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, node.ids.length], ["[10][1500]", 1]);
  show();
  node.step(reset(node.ids[0]!, ["10", "a"], ["20", "b"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, seen.size], ["[10,20][1500,3000]", 2]);
});

type Convert = (value: never) => unknown;

function Converted({ id = (id) => id, title }: { id?: Convert; title: Convert }) {
  const fields = { id: expression`id`.mapWith(id as never), title: expression`title`.mapWith(title as never) };
  const { rows, error } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  return error?.message ?? rows.map((row) => `${row.title}`).join(" ");
}

test("a mapWith may change its argument", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = () =>
    app.render(["a", "b"].map((key) => <Converted key={key} title={(list: number[]) => list.pop()} />));
  show();
  const node = await world.connect();
  node.step(resetOfTypes(node.ids[0]!, ["bigint", "jsonb"], ["10", "[1, 2, 3]"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "33");
  show();
  assert.equal(app.page.textContent, "33");
});

const nameIn = (names: Record<string, string>) => (key: string) => {
  if (!names[key]) throw new Error(`no ${key}`);
  return names[key];
};

test("a mapWith that throws fails only its own hook, and only until a render's does not", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (names: Record<string, string>) =>
    app.render([
      <Converted key="a" title={nameIn(names)} />,
      "|",
      <Converted key="b" title={nameIn({ a: "A", b: "B" })} />,
    ]);
  show({});
  const node = await world.connect();
  show({ a: "Ann" });
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "Ann|A");
  node.step(reset(node.ids[0]!, ["10", "a"], ["20", "b"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "no b|A B");
  show({ a: "Ann", b: "Bob" });
  assert.deepEqual([app.page.textContent, node.ids.length], ["Ann Bob|A B", 1]);
});

test("a new mapWith is noticed beside one that draws at random, and among values that JSON takes for null", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (n: number) => app.render(<Converted id={() => Math.random()} title={() => n / 0} />);
  show(0);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "NaN");
  show(1);
  assert.equal(app.page.textContent, "Infinity");
});

let more = () => {};
const afters = new Set<unknown>();

function Names({ names }: { names: Record<string, string> }) {
  const fields = { id: expression`id`.mapWith(Number), title: expression`title`.mapWith(nameIn(names)) };
  const { rows, loadMore } = useLivePages<{ id: number; title: string }>(
    ({ after, through }) => {
      afters.add(after?.id);
      const range = expression`jobs(${after?.id ?? null}, ${through?.id ?? null})`;
      return new QueryBuilder().select(fields).from(range);
    },
    { size: 1 },
  );
  more = loadMore;
  return rows.map((row) => row.title).join();
}

test("a page starts after a row that the first render's mapWith cannot convert", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Names names={{}} />);
  const node = await world.connect();
  app.render(<Names names={{ a: "Ann", b: "Bob" }} />);
  node.step(reset(node.ids[0]!, ["10", "a"], ["20", "b"]));
  await world.pass(20);
  more();
  node.step(reset(node.ids[1]!, ["10", "a"]), reset(node.ids[2]!, ["20", "b"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, [...afters]], ["Ann,Bob", [undefined, 10]]);
});

const jobs = pgTable("jobs", { id: integer(), parent: integer() });
const jobsRelations = relations(jobs, ({ one }) => ({
  above: one(jobs, { fields: [jobs.parent], references: [jobs.id] }),
}));
const db = drizzle(() => Promise.reject(new Error("unused")), { schema: { jobs, jobsRelations } });

function Extra({ name }: { name: string }) {
  const extras = { [name]: expression`id`.as("extra") };
  const { rows } = useLiveQuery(
    db.query.jobs.findMany({ columns: { id: true }, with: { above: { columns: {}, extras } } }),
  );
  return JSON.stringify(rows.map((row) => row.above));
}

test("each hook has its own keys for the extras of a relational query", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(["net", "gross"].map((name) => <Extra key={name} name={name} />));
  const node = await world.connect();
  node.step(...node.ids.map((id) => resetOfTypes(id, ["integer", "json"], ["1", "[7]"])));
  await world.pass(20);
  assert.equal(app.page.textContent, '[{"net":7}][{"gross":7}]');
});

const scaled = (rate: number) =>
  customType<{ data: number }>({ dataType: () => "bigint", fromDriver: (value) => Number(value) * rate })();

/** Makes its schema anew in each render, which must not subscribe again. */
function Typed({ column, relational }: { column: () => PgColumnBuilderBase; relational: boolean }) {
  const jobs = pgTable("jobs", { id: integer(), title: column() });
  const db = drizzle(() => Promise.reject(new Error("unused")), { schema: { jobs } });
  const { rows } = useLiveQuery(relational ? db.query.jobs.findMany() : db.select().from(jobs));
  return rows.map(({ title }) => inspect(title)).join();
}

const columnPairs: Record<string, [type: string, cell: string, ...[() => PgColumnBuilderBase, string][]]> = {
  "custom types": ["bigint", "10", [() => scaled(1), "10"], [() => scaled(150), "1500"]],
  "arrays of custom types": [
    "bigint[]",
    "{10,NULL}",
    [() => scaled(1).array(), "[ 10, null ]"],
    [() => scaled(150).array(), "[ 1500, null ]"],
  ],
  "a custom type that converts and one that does not": [
    "bigint",
    "10",
    [() => customType({ dataType: () => "bigint" })(), "'10'"],
    [() => scaled(2), "20"],
  ],
  modes: ["bigint", "10", [() => bigint({ mode: "number" }), "10"], [() => bigint({ mode: "bigint" }), "10n"]],
  "modes of arrays": [
    "timestamp without time zone[]",
    '{"2026-01-02 03:04:05"}',
    [() => timestamp({ mode: "date" }).array(), "[ 2026-01-02T03:04:05.000Z ]"],
    [() => timestamp({ mode: "string" }).array(), "[ '2026-01-02 03:04:05' ]"],
  ],
};

for (const [name, [type, cell, ...columns]] of Object.entries(columnPairs)) {
  for (const relational of [false, true]) {
    test(`each ${relational ? "findMany" : "select"} converts by its own schema: ${name}`, async (t) => {
      const world = fakeWorld(t);
      const app = mount(t, world.client());
      const show = (order: typeof columns) =>
        app.render(["a", "b"].map((key, i) => <Typed key={key} column={order[i]![0]} relational={relational} />));
      show(columns);
      const node = await world.connect();
      node.step(...node.ids.map((id) => resetOfTypes(id, ["integer", type], ["1", cell])));
      await world.pass(20);
      for (const order of [columns, columns.toReversed()]) {
        show(order);
        assert.equal(app.page.textContent, order.map(([, shown]) => shown).join(""));
      }
      assert.ok(node.ids.length <= 2);
    });
  }
}

class Scale {
  constructor(readonly rate: number) {}
  mapFromDriverValue(value: string) {
    return Number(value) * this.rate;
  }
}

test("a later render's object for mapWith is noticed, though its method is the same", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (rate: number) => app.render(<Converted title={new Scale(rate) as never} />);
  show(1);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "10"]));
  await world.pass(20);
  show(2);
  assert.equal(app.page.textContent, "20");
});

test("a later render's mapWith is taken if its values are functions", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Lazy rate={1} />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "[10]");
  app.render(<Lazy rate={2} />);
  assert.equal(app.page.textContent, "[20]");
});

function Made({ make, read, seen }: { make: () => unknown; read: (value: unknown) => unknown; seen: Set<unknown> }) {
  const fields = { id: expression`id`.mapWith(make), title: expression`title` };
  const { rows } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  for (const row of rows) seen.add(row);
  return rows.map((row) => read(row.id)).join();
}

class Money {
  readonly #cents: number;
  constructor(cents: number) {
    this.#cents = cents;
  }
  toString() {
    return `${this.#cents}`;
  }
}

/** This is what compilers make of a private field. */
const centsOf = new WeakMap<object, number>();
class CompiledMoney {
  readonly currency = "EUR";
  constructor(cents: number) {
    centsOf.set(this, cents);
  }
}

/** It has the mark of decimal.js. */
class Decimal {
  readonly toStringTag = "[object Decimal]";
  constructor(readonly digits: number[]) {}
}

const register = (owner: object, cents: number) => centsOf.set(owner, cents);
class RegisteredMoney {
  readonly currency = "EUR";
  constructor(cents: number) {
    register(this, cents);
  }
}

class TaxedDecimal extends Decimal {
  readonly #rate: number;
  constructor(rate: number) {
    super([0]);
    this.#rate = rate;
  }
  rate() {
    return this.#rate;
  }
}

class ZonedDate extends Date {
  constructor(readonly offset: number) {
    super(0);
  }
}

const secret = Symbol();
const known = [new Money(1), new Money(2)];

function cycle(rate: number) {
  const value = { self: {}, rate };
  value.self = value;
  return value;
}

for (const [name, make, read, stable] of [
  ["private fields", (rate) => new Money(rate), String, false],
  ["a class inside plain data", (rate) => new Map([[0, { at: [new Money(rate)] }]]), (v) => v.get(0).at[0], false],
  ["instances that exist already", (rate) => known[rate - 1], String, true],
  ["a symbol for a key", (rate) => ({ [secret]: rate }), (v) => v[secret], true],
  ["a cycle", cycle, (v) => v.self.rate, true],
  ["a random part", (rate) => [Math.random(), rate], (v) => v[1], true],
  ["a Date", (rate) => new Date(rate), Number, true],
  ["a Date with microseconds", (rate) => new PreciseDate(0, `00${rate}`), (v) => v.toISOString().at(-2), true],
  ["a subclass of Date", (rate) => new ZonedDate(rate), (v) => v.offset, false],
  ["a known library's class", (rate) => new Decimal([rate]), (v) => v.digits, true],
  ["state in a table elsewhere", (rate) => new RegisteredMoney(rate), (v) => centsOf.get(v), false],
  ["a private field beside public ones", (rate) => new TaxedDecimal(rate), (v) => v.rate(), false],
  ["a compiled private field", (rate) => new CompiledMoney(rate), (v) => centsOf.get(v), false],
  ["a URL", (rate) => new URL(`ws://a/#${rate}`), (v) => v.hash.slice(1), true],
  ["a typed array", (rate) => new Float32Array([rate]), String, true],
  // biome-ignore lint/suspicious/noExplicitAny: each reads another shape
] as [string, (rate: number) => unknown, (value: any) => unknown, boolean][]) {
  test(`a later render's mapWith is noticed in a value with ${name}`, async (t) => {
    const world = fakeWorld(t);
    const app = mount(t, world.client());
    const seen = new Set<unknown>();
    const show = (rate: number) => app.render(<Made make={() => make(rate)} read={read} seen={seen} />);
    show(1);
    const node = await world.connect();
    node.step(reset(node.ids[0]!, ["10", "a"]));
    await world.pass(20);
    show(1);
    assert.deepEqual([app.page.textContent, seen.size === 1], ["1", stable]);
    show(2);
    assert.equal(app.page.textContent, "2");
  });
}

function Copied() {
  const fields = { id: expression`id`.mapWith((id) => new Decimal([Number(id)])), title: expression`title` };
  const { rows } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  const [copy, setCopy] = useState<typeof rows>([]);
  useLayoutEffect(() => setCopy(rows), [rows]);
  return copy.map((row) => row.id.digits).join();
}

test("an effect may set state from rows whose inline mapWith makes instances", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Copied />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "10");
});

class Prefixing extends CamelCasePlugin {
  readonly #prefix: string;
  constructor(prefix: string) {
    super();
    this.#prefix = prefix;
  }
  protected override camelCase(name: string) {
    return name === "title" ? this.#prefix + name : name;
  }
}

const kysely = new Kysely<{ jobs: { id: number } }>({ dialect: new PostgresDialect({ pool: {} as never }) });

function Prefixed({ prefix, seen }: { prefix: string; seen?: Set<unknown> }) {
  const { rows } = useLiveQuery(kysely.withPlugin(new Prefixing(prefix)).selectFrom("jobs").selectAll());
  if (rows[0]) seen?.add(rows);
  return `${rows.flatMap(Object.keys)};`;
}

test("each hook renames with its own CamelCasePlugin, also keys that are not in the query", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client({ kysely }));
  const seen = new Set<unknown>();
  const show = (prefix: string) =>
    app.render([<Prefixed key="1" prefix="a" seen={seen} />, <Prefixed key="2" prefix={prefix} />]);
  show("b");
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "id,atitle;id,btitle;");
  show("c");
  assert.deepEqual([app.page.textContent, seen.size, node.ids.length], ["id,atitle;id,ctitle;", 1, 1]);
});

test("known bug long-scroll: hooks that come and go send more requests than a node reads in that time", async (t) => {
  const { world, app, node } = await twoLists(t);
  for (let frame = 0; frame < 200; frame++) {
    const statuses = Array.from({ length: 20 }, (_, row) => `${frame} ${row}`);
    app.render(statuses.map((status) => <List key={status} status={status} />));
    node.step();
    await world.pass(10);
  }
  // That is more than a node's burst and two seconds at its rate.
  assert.ok(node.requests.length > 5500, "it no longer shows: take it out of docs/known-issues.md");
});
