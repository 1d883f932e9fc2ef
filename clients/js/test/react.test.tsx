import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Activity, type ReactNode, StrictMode, useLayoutEffect } from "react";
import { createRoot } from "react-dom/client";
import { renderToString } from "react-dom/server";
import { type FanlightError, sql } from "../src/index.js";
import { offlineStorage, type Store } from "../src/offline/index.js";
import { type Page, Pages } from "../src/pages.js";
import { FanlightProvider, useLivePages, useLiveQuery } from "../src/react.js";
import { Views } from "../src/views.js";
import { end, fakeWorld, insert, move, reset, tokenOf } from "./fake.js";
import { both, type Job, List, mount, renders, twoLists, window } from "./page.js";

test("one transaction is one render of all hooks, and only changed rows render", async (t) => {
  const { world, app, node, open, done } = await twoLists(t);
  renders.rows = 0;
  node.step(move(open, 1, 0, "B"), insert(done, 0, ["3", "c"]));
  await world.pass(20);
  node.step();
  await world.pass(20);
  assert.deepEqual([app.commits, renders.rows], [["live[Ba]live[c]"], 2]);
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
  const client = world.client({ token: tokenOf("ann") });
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
  client.setToken(tokenOf("bob"));
  await world.pass(100);
  assert.equal(page.textContent, "loading[]");
});

test("keepPrevious drops rows that it kept before a node accepted the token", async (t) => {
  const { world, client, page, show, node } = await keptList(t);
  client.setToken(tokenOf("bob"));
  await world.pass(100);
  show("done");
  node.acceptToken();
  await world.pass(100);
  assert.equal(page.textContent, "loading[]");
});

test("keepPrevious keeps no rows of the token before, though the node never answers", async (t) => {
  const { world, client, page, show } = await keptList(t);
  client.setToken(tokenOf("ann", { tenant: "globex" }));
  await world.pass(200);
  show("done");
  await world.pass(12_000);
  assert.equal(page.textContent, "loading[]");
});

test("keepPrevious keeps no guess of a write that has failed", async (t) => {
  const { world, client, page, show } = await keptList(t);
  let fail = () => {};
  const write = client.mutate({
    optimistic: ({ patchAll }) =>
      patchAll(sql`SELECT id, title FROM jobs WHERE status = ${""}`, () => [{ id: 2n, title: "guess" }]),
    run: () => new Promise((_, reject) => (fail = () => reject(new Error("offline")))),
  });
  await world.pass(50);
  show("done");
  assert.equal(page.textContent, "loading[guess]");
  fail();
  await assert.rejects(write);
  await world.pass(50);
  assert.equal(page.textContent, "loading[]");
});

test("a list that was scrolled far opens offline", async (t) => {
  const world = fakeWorld(t);
  const disk = new Map<string, string>();
  const store: Store = {
    getItem: (key) => disk.get(key),
    setItem: (key, value) => disk.set(key, value),
    removeItem: (key) => disk.delete(key),
    getAllKeys: () => [...disk.keys()],
  };
  const launch = () => {
    const client = world.client({ token: tokenOf("ann"), storage: offlineStorage({ store, keep: 1 }) });
    const query = ({ after, through }: Page<Job>) => sql`${after?.id ?? null} ${through?.id ?? null}`;
    const pages = new Pages(new Views(client), query, 1);
    pages.watch(() => {});
    return { client, pages };
  };
  const { client, pages } = launch();
  const node = await world.connect();
  for (let page = 1, answered = 0; page < 6; page++) {
    node.step(...node.ids.slice(answered).map((id) => reset(id, [`${page}`, "a"], [`${page + 1}`, "b"])));
    answered = node.ids.length;
    await world.pass(1100);
    pages.result.loadMore();
  }
  client.close();
  const later = launch();
  await world.pass(50);
  assert.deepEqual([later.pages.result.state, later.pages.result.rows], ["stale", [{ id: 1n, title: "a" }]]);
});

test("keepPrevious works again once a refresh with another claim has spared the rows", async (t) => {
  const { world, client, page, show, node } = await keptList(t);
  client.setToken(tokenOf("ann", { aal: 2 }));
  await world.pass(100);
  node.acceptToken();
  node.step();
  await world.pass(100);
  show("done");
  assert.equal(page.textContent, "loading[ann's]");
});

test("keepPrevious keeps rows through several changes of the query, also after a refresh", async (t) => {
  const { world, client, page, show, node } = await keptList(t);
  client.setToken(tokenOf("ann", { iat: 2 }));
  node.acceptToken();
  await world.pass(100);
  for (const status of ["done", "late", "open"]) {
    show(status);
    await world.pass(1100);
    node.pong();
    assert.equal(page.textContent, "loading[ann's]");
  }
});

test("hooks that come and go send no more requests than a node reads in that time, and the last are served", async (t) => {
  const { world, client, app, node } = await twoLists(t);
  for (let frame = 0; frame < 200; frame++) {
    const statuses = Array.from({ length: 20 }, (_, row) => `${frame} ${row}`);
    app.render(statuses.map((status) => <List key={status} status={status} />));
    node.step();
    await world.pass(10);
  }
  await world.pass(300);
  // That is a node's burst and two seconds at its rate.
  assert.ok(node.requests.length < 5000, `${node.requests.length} requests`);
  const asked = client.results.all.slice(-20).map(({ id }) => id);
  for (let i = 0; i < 2 && !node.ids.includes(asked[19]!); i++) {
    node.step();
    await world.pass(1000);
  }
  assert.deepEqual(node.ids.slice(-20), asked);
});
