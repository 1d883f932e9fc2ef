// A socket and a clock that a test plays by hand.

import { createHash } from "node:crypto";
import type { TestContext } from "node:test";
import { type Cell, Reader, Writer } from "../src/bytes.js";
import { heading } from "../src/hash.js";
import { type ClientOptions, createClient } from "../src/index.js";

const requestNames = [
  "",
  "hello",
  "resume",
  "subscribe",
  "unsubscribe",
  "refresh",
  "ping",
  "await",
  "receipt",
  "spare",
  "watch",
];

export const jwt = (claims: string) => `h.${Buffer.from(claims).toString("base64url")}.s`;
export const tokenOf = (sub: string, more = {}) => jwt(JSON.stringify({ role: "authenticated", sub, ...more }));

export const expiredMessage = "invalid JWT: token is expired";

/** Gives a source of whole numbers below a limit. */
export const seeded = (seed: number) => (below: number) => {
  seed = (seed * 48271) % 2147483647;
  return seed % below;
};

/** Writes one item of a step. */
type Item = (out: Writer) => void;

/** Rows have the columns id and title. */
export const resetOfTypes =
  (id: number, types: [id: string, title: string], ...rows: Cell[][]): Item =>
  (out) => {
    out.byte(2).uint(id).string("initial").string("cursor");
    out.uint(2).string("id").string(types[0]).string("title").string(types[1]).uint(rows.length);
    for (const row of rows) out.row(row);
  };

export const reset = (id: number, ...rows: Cell[][]): Item => resetOfTypes(id, ["bigint", "text"], ...rows);

/** A reset with only the new rows, and a recipe for the whole. */
export const patch =
  (id: number, recipe: Uint8Array, ...rows: Cell[][]): Item =>
  (out) => {
    const start = out.bytes.length;
    reset(id, ...rows)(out);
    out.bytes[start] = 5;
    out.opaque(recipe);
  };

/** A patch's digest of the whole, and its numbers. */
export function recipe(whole: Cell[][], ...numbers: number[]): Uint8Array {
  const columns = [
    { name: "id", type: "bigint" },
    { name: "title", type: "text" },
  ];
  const encoded = whole.reduce((out: Writer, row) => out.row(row), heading(columns, whole.length)).bytes;
  return Uint8Array.from([...createHash("sha256").update(encoded).digest().subarray(0, 16), ...numbers]);
}

export const stale =
  (id: number): Item =>
  (out) =>
    out.byte(4).uint(id);

export const insert =
  (id: number, to: number, row: Cell[]): Item =>
  (out) =>
    out.byte(1).uint(id).byte(1).uint(to).row(row).byte(0);

export const move =
  (id: number, from: number, to: number, title?: string): Item =>
  (out) => {
    out.byte(1).uint(id).byte(3).uint(from).uint(to);
    if (title) out.uint(2).string(title, 1);
    out.byte(0).byte(0);
  };

export const end =
  (id: number, code: string, retryAfterMs = 0, message = "failed"): Item =>
  (out) =>
    out.byte(3).uint(id).string(code).string(message).uint(retryAfterMs);

const progress = (out: Writer, lagMs = 0) =>
  out
    .byte(2)
    .uint(0)
    .int(0)
    .uint(Math.ceil(performance.now()) - lagMs);

/** The node's end of one connection. Its clock is the test's monotonic one. */
export class FakeSocket {
  onopen = () => {};
  onmessage = (_: { data: ArrayBuffer }) => {};
  onclose = () => {};
  closed = false;
  /** How old the heartbeat is that a step's progress reports. */
  lagMs = 0;
  readonly requests: string[] = [];
  /** The ids of the resumes and subscribes so far. */
  readonly ids: number[] = [];
  token = "";
  /** That of the last resume, which must have no parameters. */
  cursor = "";
  summarized = false;
  /** The position of the last subscribe, which must have no parameters. */
  after: number | undefined;
  /** The requests about receipts that have no answer yet. */
  readonly inquiries: { id: number; receipt: string; history: bigint; position: bigint }[] = [];
  /** The flags of its pongs. */
  standing = 1;
  /** The one that it begins with. */
  history = 7n;
  /** The hello's. */
  greetedIn = 0n;
  /** Where the client stands. */
  private position = 0;
  private hasHistory = false;
  private restored = 0n;

  /** Without the query, which the client adds. */
  readonly url: string;

  constructor(address: string) {
    this.url = address.split("?")[0]!;
  }

  send(message: Uint8Array): void {
    const input = new Reader(message);
    const name = requestNames[input.byte()]!;
    this.requests.push(name);
    if (name === "resume" || name === "subscribe") this.ids.push(input.uint());
    if (name === "resume" && input.string() && input.uint() === 0) {
      this.cursor = input.string();
      input.uint();
      this.summarized = input.left > 0;
    }
    if (name === "subscribe" && input.string() && input.uint() === 0) {
      this.after = input.uint();
      this.summarized = input.left > 0;
    }
    if (name === "receipt") {
      this.inquiries.push({
        id: input.uint(),
        receipt: input.string(),
        history: input.fixed64(),
        position: input.bigUint(),
      });
    }
    if (name === "hello" && input.uint()) {
      this.token = input.string();
      input.byte();
      this.greetedIn = input.fixed64();
      this.position = input.uint();
      this.hasHistory = this.greetedIn !== 0n;
    }
  }

  close(): void {
    this.closed = true;
  }

  /** Opens the socket, and answers the ping and the hello. */
  accept(lifetimeMs = 0): this {
    this.onopen();
    this.pong();
    this.acceptToken(lifetimeMs);
    return this;
  }

  acceptToken(lifetimeMs = 0): void {
    this.batch((out) => out.byte(5).uint(lifetimeMs));
  }

  pong(): void {
    this.batch((out) => out.byte(4).uint(Math.ceil(performance.now())).byte(this.standing));
  }

  /** Advances the position by one. With no items it is only progress. */
  step(...items: Item[]): void {
    this.stepTo(undefined, ...items);
  }

  stepTo(position: number | undefined, ...items: Item[]): void {
    const from = this.restored ? 0 : this.position;
    this.position = position ?? from + 1;
    this.batch((out) => {
      if (!this.hasHistory) progress(out.byte(3).fixed64(this.history));
      if (this.restored) out.byte(3).fixed64(this.restored);
      this.hasHistory = true;
      this.restored = 0n;
      out
        .byte(1)
        .byte(0)
        .uint(this.position - from)
        .int(0);
      for (const item of items) item(out);
      progress(out.byte(0), this.lagMs);
    });
  }

  /** Sends a step without its last bytes, and breaks. */
  cutOff(missing: number, item: Item): void {
    const out = new Writer().byte(1).byte(1).byte(0).uint(1).int(0);
    item(out);
    this.onmessage({ data: out.bytes.slice(0, -missing).buffer });
    this.onclose();
  }

  /** The next step is of another history. */
  restore(history = 8n): void {
    this.restored = history;
  }

  find(id: number, outcome: number, position = 0): void {
    this.batch((out) => out.byte(10).uint(id).byte(outcome).uint(position));
  }

  offer(from: number, to: number, keep: boolean): void {
    this.batch((out) => out.byte(11).uint(7).uint(from).uint(to).byte(Number(keep)));
  }

  warn(): void {
    this.batch((out) => out.byte(12));
  }

  renew(id: number, cursor: string): void {
    this.batch((out) => out.byte(8).uint(id).string(cursor));
  }

  refuse(code: string, retryAfterMs = 0, message = "refused"): void {
    this.batch((out) => out.byte(7).string(code).string(message).uint(retryAfterMs));
  }

  private batch(write: (out: Writer) => void): void {
    const out = new Writer().byte(0);
    write(out);
    this.onmessage({ data: out.bytes.slice().buffer });
  }
}

/** Replaces the clocks and the timers until the test ends. */
export function fakeWorld(t: TestContext) {
  let monotonic = 1000;
  let asleep = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => monotonic);
  t.mock.method(Date, "now", () => 1.8e12 + monotonic + asleep);
  const punctual = setTimeout;
  const waitAsync = (...[, , , ms]: number[]) => ({ value: new Promise((resolve) => punctual(resolve, ms)) });
  t.mock.method(Atomics as unknown as { waitAsync: typeof waitAsync }, "waitAsync", waitAsync);
  const sockets: FakeSocket[] = [];
  const WebSocket: typeof FakeSocket = class extends FakeSocket {
    constructor(url: string) {
      super(url);
      sockets.push(this);
    }
  };
  const pass = async (ms: number) => {
    for (let left = ms; left > 0; left -= 10) {
      monotonic += Math.min(left, 10);
      t.mock.timers.tick(Math.min(left, 10));
      await new Promise(setImmediate);
    }
  };
  return {
    sockets,
    WebSocket,
    pass,
    /** The clocks run, and no timer does. */
    work(ms: number) {
      monotonic += ms;
    },
    /** Only the wall clock runs. */
    sleep(ms: number) {
      asleep += ms;
    },
    client(options: Partial<ClientOptions> = {}) {
      const client = createClient({ url: "ws://a", token: "token", WebSocket, ...options });
      t.after(() => client.close());
      return client;
    },
    /** Lets a moment pass, and accepts the latest socket. */
    async connect(lifetimeMs = 0) {
      await pass(10);
      return sockets.at(-1)!.accept(lifetimeMs);
    },
  };
}
