// Runs the client for the tests in clients/conformance, which define these commands and reports.

import { createInterface } from "node:readline";
import WebSocket from "ws";
import { type Client, type ClientEvent, createClient, FanlightError, type Subscription } from "../src/index.js";
import { receiptSql } from "../src/server.js";

interface Command {
  do: string;
  urls: string[];
  token?: string;
  merge?: boolean;
  sql: string;
  params?: (string | null)[];
  position?: string;
  receipt: string;
}

let client: Client;
const subscriptions = new Map<string, Subscription<unknown>>();
const names = new Map<Subscription<unknown>, string>();
const asking: ((token: string | undefined) => void)[] = [];

const report = (on: string, text: string) => console.log(JSON.stringify({ on, text }));

const titles = ({ result }: Subscription<unknown>) =>
  `[${result.rows.map((row) => String(Object.values(row as object)[0])).join(" ")}]`;

function classify(error: Error): string {
  if (error instanceof FanlightError) return error.code;
  return error.name === "Violation" ? "violation" : "other";
}

function askForToken(): Promise<string | undefined> {
  report("asks", "token");
  return new Promise((resolve) => asking.push(resolve));
}

function onEvent(event: ClientEvent): void {
  if (event.kind === "step") {
    const words = [
      event.position,
      event.replayed && "replayed",
      event.first && `from ${event.first}`,
      event.commitTime > 0 && `at ${event.commitTime}`,
      ...event.changes.map(({ subscription, kind }) => `${names.get(subscription)}:${kind}${titles(subscription)}`),
    ];
    report("steps", words.filter(Boolean).join(" "));
  }
  if (event.kind === "failed") report("steps", `failed ${classify(event.error)}`);
  if (event.kind === "stale" || event.kind === "live") report("marks", event.kind);
  if (event.kind === "disconnected") report("drops", classify(event.error));
}

const actions: Record<string, (command: Command) => unknown> = {
  start({ urls, token = askForToken, merge }: Omit<Command, "token"> & { token?: string | typeof askForToken }) {
    client = createClient({ url: urls, token, merge, WebSocket });
    client.onEvent(onEvent);
  },
  subscribe({ sql, params, position }) {
    const subscription = client.subscribe({ sql, params }, { after: position });
    subscriptions.set(sql, subscription);
    names.set(subscription, sql);
  },
  close: ({ sql }) => subscriptions.get(sql)!.close(),
  show({ sql }) {
    const subscription = subscriptions.get(sql)!;
    const { state, error } = subscription.result;
    report("shown", error ? `error ${classify(error)}` : `${state} ${subscription.position} ${titles(subscription)}`);
  },
  waitFor: ({ position }) => client.waitFor(position!).then(() => report("reached", position!)),
  waitForWrite: ({ receipt }) =>
    client.waitFor(receipt).then(
      () => report("reached", "done"),
      (error) => report("reached", error.outcome),
    ),
  receiptSql: () => report("shown", receiptSql),
  setToken: ({ token }) => client.setToken(token!),
  giveToken: ({ token }) => asking.shift()!(token),
  disconnect: () => client.disconnect(),
  reconnect: () => client.reconnect(),
};

for await (const line of createInterface({ input: process.stdin })) {
  const command: Command = JSON.parse(line);
  actions[command.do]!(command);
}
process.exit();
