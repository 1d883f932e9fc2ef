// A page of hooks, for the tests to render.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { Window } from "happy-dom";
import { memo, Profiler, type ReactNode } from "react";
import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import { type Client, sql } from "../src/index.js";
import { FanlightProvider, useLiveQuery } from "../src/react.js";
import { fakeWorld, reset } from "./fake.js";

export const window = new Window();
Object.assign(globalThis, { window });

export interface Job {
  id: bigint;
  title: string;
}

export const renders = { rows: 0 };

export const Title = memo(({ job }: { job: Job }) => {
  renders.rows++;
  return job.title;
});

export function List({ status, keepPrevious }: { status?: string; keepPrevious?: boolean }) {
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
export function mount(t: TestContext, client: Client) {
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

export const both = () => [<List key="a" status="open" />, <List key="b" status="done" />];

export async function twoLists(t: TestContext) {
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
