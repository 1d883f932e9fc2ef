// The browser's half of the timing run in clients/timing_test.go.

import { memo, useLayoutEffect } from "react";
import { createRoot } from "react-dom/client";
import { type Client, createClient, sql } from "../src/index.js";
import { FanlightProvider, useLiveQuery } from "../src/react.js";

interface Item {
  id: bigint;
  title: string;
  price: string;
  due_at: Date;
}

const query = sql<Item>`SELECT id, title, status, priority, price, due_at FROM items ORDER BY due_at, id`;
const settings = new URLSearchParams(location.search);
const wallClock = () => performance.timeOrigin + performance.now();

/** The time spent in the client's handlers, which is all of its work but the timers. */
let busyMs = 0;

class TimedSocket extends WebSocket {
  constructor(url: string) {
    super(url);
    for (const name of ["open", "message"]) {
      let started = 0;
      this.addEventListener(name, () => {
        started = performance.now();
      });
      // By then the client has set its own handler, so this one runs after it.
      queueMicrotask(() =>
        this.addEventListener(name, () => {
          busyMs += performance.now() - started;
        }),
      );
    }
  }
}

const connect = () =>
  createClient({ url: settings.get("url")!, token: settings.get("token")!, WebSocket: TimedSocket });

async function timed(work: () => Promise<unknown>) {
  const [started, busyBefore] = [performance.now(), busyMs];
  await work();
  const total = performance.now() - started;
  await new Promise((resolve) => setTimeout(resolve));
  return { total, busy: busyMs - busyBefore };
}

const connected = (client: Client) =>
  new Promise((resolve) => client.onEvent((event) => event.kind === "connected" && resolve(event)));

async function firstResult(): Promise<Record<string, number>> {
  const client = connect();
  const first = await timed(() => client.subscribe(query).ready());
  client.disconnect();
  const resume = await timed(() => {
    client.reconnect();
    return connected(client);
  });
  client.close();
  return { first_ms: first.total, first_busy_ms: first.busy, resume_ms: resume.total, resume_busy_ms: resume.busy };
}

const Line = memo(({ item }: { item: Item }) => <li>{`${item.title} ${item.price}`}</li>);

function List({ shown, rendered }: { shown: number; rendered: (rows: readonly Item[]) => void }) {
  const { rows } = useLiveQuery(query);
  useLayoutEffect(() => rendered(rows));
  return (
    <ul>
      {rows.slice(0, shown).map((item) => (
        <Line key={item.id} item={item} />
      ))}
    </ul>
  );
}

const percentile = (values: number[], share: number) =>
  values.sort((a, b) => a - b)[Math.floor(share * (values.length - 1))]!;

/** Renders the first rows of the result. The function that it gives ends the run at a position. */
async function follow(shown: number) {
  const client = connect();
  const applied: number[] = [];
  const onPage: number[] = [];
  let waiting: number[] = [];
  let last: readonly Item[] = [];
  let renders = 0;
  await new Promise<void>((resolve) => {
    const rendered = (rows: readonly Item[]) => {
      renders++;
      last = rows;
      for (const commitTime of waiting) onPage.push(wallClock() - commitTime);
      waiting = [];
      if (rows.length > 0) resolve();
    };
    createRoot(document.body.appendChild(document.createElement("main"))).render(
      <FanlightProvider client={client}>
        <List shown={shown} rendered={rendered} />
      </FanlightProvider>,
    );
  });
  await new Promise((resolve) => setTimeout(resolve, 1000));
  busyMs = renders = 0;
  client.onEvent((event) => {
    if (event.kind !== "step") return;
    applied.push(wallClock() - event.commitTime);
    waiting.push(event.commitTime);
  });
  return async (position: string) => {
    await client.waitFor(position);
    const figures = {
      steps: applied.length,
      renders,
      busy_us_per_step: (1000 * busyMs) / applied.length,
      applied_p50_ms: percentile(applied, 0.5),
      applied_p99_ms: percentile(applied, 0.99),
      rendered_p50_ms: percentile(onPage, 0.5),
      rendered_p99_ms: percentile(onPage, 0.99),
    };
    return { figures, rows: last.map(({ id, price }) => `${id} ${price}`) };
  };
}

Object.assign(globalThis, { firstResult, follow });
