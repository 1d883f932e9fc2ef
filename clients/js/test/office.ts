// What an outbox talks to: a device's store and tabs, an application's server, its database, and nodes that follow that.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { sql } from "../src/index.js";
import { offlineStorage, type Store } from "../src/offline/index.js";
import { type Attempt, createClient, type OutboxOptions, type WriteAnswer } from "../src/outbox/index.js";
import { absent, committed, readyFlag, receiptsFlag, unknown } from "../src/records.js";
import { keyPrefix } from "../src/writekey.js";
import { FakeSocket, fakeWorld, reset, stale, tokenOf } from "./fake.js";

export const notes = sql<{ id: bigint; title: string }>`SELECT id, title FROM notes`;
export const total = sql<{ id: bigint; title: string }>`SELECT count(*) AS id, '' AS title FROM notes`;

/** Whom a token is of, as `ann@acme`. */
export function bearerOf(token: string): string {
  const { sub, org } = JSON.parse(Buffer.from(token.split(".")[1]!, "base64url").toString());
  return `${sub}@${org}`;
}

export const tokenFor = (bearer: string, more = {}) =>
  tokenOf(bearer.split("@")[0]!, { org: bearer.split("@")[1], ...more });

/** A note's text begins with its writer, and ends with `!` if the server refuses it. */
interface Commit {
  key: string;
  receipt: string;
  /** Unless it is a repeat or a refusal. */
  note?: { bearer: string; text: string };
}

export class Database {
  history = 7n;
  /** It moves with each round of the nodes. */
  position = 100;
  commits: Commit[] = [];
  /** So many are on the standby, and nodes have read them. */
  replicated = 0;
  /** So many are in this history's first copy. */
  copied = 0;
  /** A table's copy holds `total` up. */
  copying = false;
  #receipts = 0;

  /** Does what `applyOnce` does. */
  apply(text: string, { key, token }: Attempt): WriteAnswer {
    const bearer = bearerOf(token);
    assert.ok(key.startsWith(keyPrefix(bearer.split("@")[0]!)));
    const receipt = `0/0.1.${String(++this.#receipts).padStart(36, "0")}`;
    const refused = text.endsWith("!");
    const isNew = !refused && !this.commits.some((commit) => commit.key === key);
    this.commits.push({ key, receipt, ...(isNew && { note: { bearer, text } }) });
    return refused ? { receipt, refusal: { message: "no" } } : { receipt };
  }

  notesOf(bearer: string): string[] {
    return this.commits
      .slice(0, this.replicated)
      .flatMap(({ note }) => (note && note.bearer === bearer ? note.text : []));
  }

  /** Loses what the standby lacks, and gives how many notes that were. Nodes may have been some commits `ahead` of that. */
  failOver(ahead = 0, { copies = true } = {}): number {
    this.replicated -= ahead;
    if (copies) {
      this.copied = this.replicated;
      this.history++;
    }
    return this.commits.splice(this.replicated).filter(({ note }) => note).length;
  }
}

/** A node's end of a connection, which follows a `Database`. */
class Served extends FakeSocket {
  override standing = readyFlag | receiptsFlag;
  /** What each subscription was last sent. */
  readonly #sent = new Map<number, string>();
  readonly #counts = new Set<number>();
  readonly #refreshes: string[] = [];
  #followed: bigint | undefined;

  override send(message: Uint8Array): void {
    super.send(message);
    const text = Buffer.from(message).toString();
    if (this.requests.at(-1) === "refresh") this.#refreshes.push(text.slice(text.indexOf("h.")));
    if (text.includes("count(*)")) this.#counts.add(this.ids.at(-1)!);
  }

  serve(db: Database): void {
    if (this.#followed === undefined) this.accept();
    this.pong();
    for (const token of this.#refreshes.splice(0)) {
      this.token = token;
      this.#sent.clear();
      this.acceptToken();
    }
    if (this.#followed !== db.history) {
      if (((this.#followed ?? this.greetedIn) || db.history) !== db.history) this.restore(db.history);
      this.#followed = this.history = db.history;
      this.#sent.clear();
    }
    const texts = db.notesOf(bearerOf(this.token));
    const due = this.ids.filter((id) => this.#sent.get(id) !== texts.join());
    for (const id of due) this.#sent.set(id, texts.join());
    const rows = (id: number) => (this.#counts.has(id) ? [[`${texts.length}`, ""]] : texts.map((text) => ["1", text]));
    const item = (id: number) => (db.copying && this.#counts.has(id) ? stale(id) : reset(id, ...rows(id)));
    this.stepTo(db.position, ...due.map(item));
    for (const { id, receipt } of this.inquiries.splice(0)) {
      const at = db.commits.slice(0, db.replicated).findIndex((commit) => commit.receipt === receipt);
      this.find(id, at < 0 ? absent : at < db.copied ? unknown : committed, db.copying ? db.position : 1);
    }
  }
}

/** Gives the tabs Web Locks, or none, and a `BroadcastChannel` that runs on the test's clock. */
function shareBetweenTabs(t: TestContext, hasLocks: boolean): void {
  const queues = new Map<string, Promise<unknown>>();
  const holders = new Map<string, () => void>();
  const request = (name: string, { signal, steal }: LockOptions, work: () => Promise<unknown>) =>
    new Promise((resolve, reject) => {
      let granted = false;
      signal?.addEventListener("abort", () => granted || reject(signal.reason));
      const turn = () =>
        new Promise<void>((release) => {
          granted = true;
          if (signal?.aborted) return release();
          holders.set(name, () => release(reject(new Error("stolen"))));
          void work().then(resolve, reject).then(release);
        });
      if (steal) holders.get(name)?.();
      queues.set(name, (queues.get(name) ?? Promise.resolve()).then(turn));
    });
  const channels = new Set<Channel>();
  class Channel {
    onmessage = (_: { data: unknown }) => {};
    constructor(readonly name: string) {
      channels.add(this);
    }
    postMessage(data: unknown) {
      for (const other of channels)
        if (other !== this && other.name === this.name)
          setTimeout(() => channels.has(other) && other.onmessage({ data }), 0);
    }
    close() {
      channels.delete(this);
    }
  }
  for (const [name, value] of Object.entries({
    navigator: hasLocks ? { locks: { request } } : {},
    BroadcastChannel: Channel,
  })) {
    const before = Object.getOwnPropertyDescriptor(globalThis, name) ?? { value: undefined, configurable: true };
    Object.defineProperty(globalThis, name, { value, configurable: true });
    t.after(() => Object.defineProperty(globalThis, name, before));
  }
}

export function office(t: TestContext, hasLocks = true) {
  const world = fakeWorld(t);
  shareBetweenTabs(t, hasLocks);
  const db = new Database();
  const disk = new Map<string, string>();
  const sockets: Served[] = [];
  const WebSocket = class extends Served {
    constructor(url: string) {
      super(url);
      sockets.push(this);
    }
  };
  const own = {
    db,
    disk,
    sockets,
    nodesUp: true,
    replicates: true,
    /** Stands between a tab and the server. */
    proxy: (apply: () => WriteAnswer, _text: string, _attempt: Attempt): WriteAnswer | Promise<WriteAnswer> => apply(),
    /** Comes before each call of a store. It may wait or throw. */
    beforeStore: (_method: string, _key?: string): unknown => undefined,
    /** The keys of the writes that have not been confirmed. */
    saved: () =>
      [...disk.keys()].filter((key) => {
        const marks = [...disk].filter(([other]) => other.startsWith(key.replace("/", "-marks/")));
        return key.startsWith("fanlight-outbox/") && !marks.some(([, mark]) => mark.includes('"confirmed"'));
      }),

    async pass(ms: number) {
      for (let left = ms; left > 0; left -= 50) {
        db.position++;
        if (own.replicates) db.replicated = db.commits.length;
        for (const socket of sockets.splice(0).filter(({ closed }) => !closed)) {
          sockets.push(socket);
          if (own.nodesUp) socket.serve(db);
          else socket.onclose();
        }
        await world.pass(Math.min(left, 50));
      }
    },

    tab(bearer: string, { name, ...options }: Partial<OutboxOptions<{ add: string }>> & { name?: string } = {}) {
      let dead = false;
      const guarded =
        <Args extends unknown[], Value>(method: string, act: (...args: Args) => Value) =>
        async (...args: Args) => {
          await own.beforeStore(method, args[0] as string);
          if (dead) throw new Error("the tab is dead");
          return act(...args);
        };
      const store: Store = {
        getItem: guarded("getItem", (key: string) => disk.get(key)),
        setItem: guarded("setItem", (key: string, value: string) => disk.set(key, value)),
        removeItem: guarded("removeItem", (key: string) => disk.delete(key)),
        getAllKeys: guarded("getAllKeys", () => [...disk.keys()]),
      };
      const client = createClient<{ add: string }>({
        url: "ws://a",
        token: tokenFor(bearer),
        WebSocket,
        storage: offlineStorage({ store, ...(name && { name }) }),
        writeTimeoutMs: 1000,
        writes: {
          add: {
            optimistic({ patch }, title) {
              patch(notes, (rows) => (rows.some((row) => row.title === title) ? rows : [...rows, { id: 1n, title }]));
              patch(total, (_, [before]) => [{ id: before!.id + 1n, title: "" }]);
            },
            run: (text, attempt) => own.proxy(() => db.apply(text, attempt), text, attempt),
          },
        },
        ...options,
      });
      t.after(() => client.close());
      client.onEvent((event) => {
        if (event.kind === "disconnected") assert.notEqual(event.error.name, "Violation", event.error.message);
      });
      return {
        client,
        waiting: () => client.outbox.writes.map(({ args, refusal }) => (refusal ? `${args} refused` : args)),
        /** Nothing more reaches the store. */
        kill() {
          dead = true;
          client.close();
        },
      };
    },
  };
  return own;
}
