// One scenario for each framework, on the packed package and a real cluster. A test in e2e/docs installs that, and
// puts this file beside the samples of docs/guide/frameworks.md.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, createClient, type sql } from "@fanlight/client";
import { receiptSql } from "@fanlight/client/server";
import { fakeClient, startFanlight } from "@fanlight/client/testing";
import { Window } from "happy-dom";
import pg from "pg";

const window = new Window();
for (const name of ["document", "navigator", "Element", "SVGElement", "HTMLMediaElement", "Node", "Text", "Comment"]) {
  Object.defineProperty(globalThis, name, { value: Reflect.get(window, name), configurable: true });
}
Object.assign(globalThis, { window });

const load = (name: string) => import(`./${name}.js`);
const { jobsOf } = await load("queries");

/** One list of jobs. */
interface Screen {
  state(): string;
  titles(): string[];
  /** It may be cheaper than `titles`. */
  first(): string | undefined;
  choose(region: number): void;
  close(): void;
}

function screenOf(page: Element, rest: Pick<Screen, "choose" | "close">): Screen {
  const list = () => page.firstElementChild!;
  return {
    ...rest,
    state: () => list().className,
    titles: () => Array.from(list().children, (item) => item.textContent),
    first: () => list().querySelector("li")?.textContent,
  };
}

const frameworks: Record<string, (client: Client) => Promise<Screen>> = {
  async React(client) {
    const [{ createElement: h }, { flushSync }] = [await import("react"), await import("react-dom")];
    const { FanlightProvider, useLiveQuery } = await import("@fanlight/client/react");
    function Jobs({ region }: { region: number }) {
      const { rows, state } = useLiveQuery(jobsOf(region) as ReturnType<typeof sql<{ id: number; title: string }>>);
      const items = rows.map(({ id, title }) => h("li", { key: id }, title));
      return h("ul", { className: state }, items);
    }
    const page = document.createElement("div");
    const root = (await import("react-dom/client")).createRoot(page);
    const choose = (region: number) => root.render(h(FanlightProvider, { client }, h(Jobs, { region })));
    flushSync(() => choose(1));
    return screenOf(page, { choose, close: () => root.unmount() });
  },
  async Vue(client) {
    const [vue, compiler] = [await import("vue"), await import("vue/compiler-sfc")];
    const { descriptor } = compiler.parse(readFileSync("Jobs.vue", "utf8"));
    writeFileSync("vue.js", compiler.compileScript(descriptor, { id: "jobs", inlineTemplate: true }).content);
    const [{ default: Jobs }, { fanlight }] = [await load("vue"), await import("@fanlight/client/vue")];
    const [region, page] = [vue.ref(1), document.createElement("div")];
    const app = vue.createApp(() => vue.h(Jobs, { region: region.value })).use(fanlight, vue.ref(client) as never);
    app.mount(page);
    return screenOf(page, { choose: (other) => Object.assign(region, { value: other }), close: () => app.unmount() });
  },
  async Svelte(client) {
    const [svelte, compiler] = [await import("svelte"), await import("svelte/compiler")];
    const { fromStore, writable } = await import("svelte/store");
    writeFileSync("svelte.js", compiler.compile(readFileSync("Jobs.svelte", "utf8"), {}).js.code);
    const [chosen, page] = [writable(1), document.createElement("div")];
    const region = fromStore(chosen);
    const props = Object.defineProperty({ client }, "region", { get: () => region.current });
    const app = svelte.mount((await load("svelte")).default, { target: page, props });
    return screenOf(page, { choose: chosen.set, close: () => void svelte.unmount(app) });
  },
  async "TanStack DB"(client) {
    const { jobsCollection } = await load("collection");
    let jobs = jobsCollection(client, 1);
    jobs.startSyncImmediate();
    const rows = (): { id: number; title: string }[] => [...jobs.values()];
    return {
      state: () => jobs.utils.result().state,
      titles: () =>
        rows()
          .sort((a, b) => a.id - b.id)
          .map(({ title }) => title),
      first: () => jobs.get(`${jobs.utils.result().rows[0]?.id}`)?.title,
      choose(region) {
        void jobs.cleanup();
        jobs = jobsCollection(client, region);
        jobs.startSyncImmediate();
      },
      close: () => void jobs.cleanup(),
    };
  },
};

async function until(look: () => unknown, want: unknown): Promise<void> {
  for (const limit = Date.now() + 60_000; JSON.stringify(look()) !== JSON.stringify(want); await sleep(1)) {
    if (Date.now() > limit) assert.deepEqual(look(), want);
  }
}

const cluster = await startFanlight();
const db = new pg.Client(cluster.db);
await db.connect();
after(async () => {
  await db.end();
  await cluster.stop();
});
await db.query(`CREATE TABLE jobs (id int PRIMARY KEY, region_id int, title text, assignee text DEFAULT 'ann');
  ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
  CREATE POLICY own ON jobs USING (assignee = auth.jwt() ->> 'sub');
  INSERT INTO jobs SELECT n, CASE WHEN n < 110 THEN 10 ELSE 10000 END, 'Job ' || n FROM generate_series(100, 10109) n`);

async function connect(t: { after(close: () => void): void }): Promise<Client> {
  await db.query(`GRANT SELECT ON jobs TO authenticated; DELETE FROM jobs WHERE id < 100;
    INSERT INTO jobs VALUES (1, 1, 'Boiler', 'ann'), (2, 1, 'Pump', 'ann'), (3, 1, 'Roof', 'bob'), (4, 2, 'Gate', 'ann')`);
  const client = createClient({ url: cluster.url, token: cluster.token({ sub: "ann" }) });
  t.after(() => client.close());
  return client;
}

for (const [name, open] of Object.entries(frameworks)) {
  test(`${name} follows the database, a parameter, an outage and the user`, async (t) => {
    const client = await connect(t);
    const screen = await open(client);
    const shows = (state: string, ...titles: string[]) =>
      until(() => [screen.state(), screen.titles()], [state, titles]);
    await shows("live", "Boiler", "Pump");
    await db.query(
      "UPDATE jobs SET title = 'Boiler again' WHERE id = 1; UPDATE jobs SET region_id = 3 - region_id WHERE id IN (2, 4)",
    );
    await shows("live", "Boiler again", "Gate");

    const run = () => shows("live", "Gate").then(() => Promise.reject(new Error("refused")));
    await assert.rejects(
      client.mutate({ optimistic: ({ patch }) => patch(jobsOf(1), (rows) => rows.slice(1)), run }),
      /refused/,
    );

    client.disconnect();
    await shows("stale", "Boiler again", "Gate");
    client.reconnect();

    for (const rows of [10, 10_000]) {
      const times: number[] = [];
      for (let step = 0; step < 6; step++) {
        const [title, began] = [`${name} ${step}`, performance.now()];
        await db.query("UPDATE jobs SET title = $1 WHERE id = $2", [title, rows === 10 ? 100 : 110]);
        if (step === 0) screen.choose(rows);
        await until(screen.first, title);
        times.push(performance.now() - began);
        await sleep(40); // Results are published once a frame.
      }
      assert.equal(screen.titles().length, rows);
      const [first, ...steps] = times.map(Math.round);
      t.diagnostic(
        `${name}, ${rows} rows: first result in ${first} ms, median step ${steps.sort((a, b) => a - b)[2]} ms`,
      );
    }

    screen.choose(1);
    await shows("live", "Boiler again", "Gate");
    client.setToken(cluster.token({ sub: "bob" }));
    await shows("live", "Roof");
    await db.query("REVOKE SELECT ON jobs FROM authenticated");
    await shows("error");
    screen.close();
    await until(() => [...client.results.all].length, 0);
  });

  test(`${name} takes the fake client`, async (t) => {
    const client = fakeClient();
    t.after(() => client.close());
    const screen = await open(client);
    assert.equal(screen.state(), "loading");
    await client.waitFor(client.set(jobsOf(1), [{ id: 1, title: "Boiler" }]));
    await until(screen.titles, ["Boiler"]);
    client.fail(jobsOf(1));
    await until(() => [screen.state(), screen.titles()], ["error", []]);
    screen.close();
  });
}

test("a collection shows a write until the real rows have it", async (t) => {
  const jobs = (await load("collection")).jobsCollection(await connect(t), 1, async () => {
    await db.query("BEGIN; UPDATE jobs SET title = 'By the server' WHERE id = 1");
    const { rows } = await db.query(receiptSql);
    await db.query("COMMIT");
    return rows[0].receipt;
  });
  await jobs.preload();
  const titles: string[] = [];
  jobs.subscribeChanges(() => titles.push(jobs.get("1").title));
  await jobs.update("1", (job: object) => Object.assign(job, { title: "A guess" })).isPersisted.promise;
  assert.deepEqual([...new Set(titles)], ["A guess", "By the server"]);
  await jobs.cleanup();
});

test("a command that is missing or fails says so", async () => {
  await assert.rejects(startFanlight({ command: "./no-fanlight" }), /cannot run .\/no-fanlight/);
  await assert.rejects(startFanlight({ nodes: -1 }), /has ended: .*nodes/s);
});
