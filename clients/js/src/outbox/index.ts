import { Client, type ClientOptions, type SubscribeOptions } from "../client.js";
import type { LiveQuery } from "../livequery.js";
import { durableStore } from "../offline/indexeddb.js";
import type { Mutation } from "../optimistic.js";
import type { Position, Receipt } from "../position.js";
import type { Compiled } from "../query.js";
import type { OfflineStorage } from "../storage.js";
import type { Refusal, WriteAnswer } from "../writekey.js";
import { Queue } from "./queue.js";
import type { Attempt, Outbox, SavedWrite, Write, Writes } from "./write.js";

export type { Attempt, Outbox, Refusal, SavedWrite, Write, WriteAnswer, Writes };

export interface OutboxOptions<Args> extends ClientOptions {
  /** Its store keeps the writes too. */
  storage: OfflineStorage;
  writes: Writes<Args>;
  /**
   * The claims that say as whom a write is made, beside `iss` and `sub`, such as `["role", "tenant"]`. Under other values it
   * is held. By default all count but those of one sign-in, such as `sid`.
   */
  writerClaims?: readonly string[] | undefined;
  /** How long `run` may take at first. 15 seconds by default. */
  writeTimeoutMs?: number | undefined;
}

/** A sign-out has left writes on the device. They go on when their user signs in there again. */
export class UnsentWritesError extends Error {
  override name = "UnsentWritesError";

  constructor(readonly count: number) {
    super(`signed out, but the outbox still has ${count === 1 ? "a write" : `${count} writes`}`);
  }
}

/** A client that also takes writes offline. */
export class OutboxClient<Args = Record<string, unknown>> extends Client {
  readonly #queue: Queue;

  constructor(options: OutboxOptions<Args>) {
    const { storage, writerClaims, writeTimeoutMs = 15_000 } = options;
    const writes = options.writes as Writes;
    if (!storage) throw new TypeError("no storage: want offlineStorage()");
    if (!writes || Object.values(writes).some((write) => typeof write?.run !== "function")) {
      throw new TypeError("writes is not valid: want a function run under each name");
    }
    if (writerClaims && !Array.isArray(writerClaims)) throw new TypeError("writerClaims is not a list of names");
    if (!(writeTimeoutMs >= 1 && writeTimeoutMs <= 3_600_000)) {
      throw new TypeError(`writeTimeoutMs is ${writeTimeoutMs}: want 1 to 3600000`);
    }
    super(options);
    const cluster = JSON.stringify(storage.name ?? this.connection.nodes.all.map(({ url }) => url).sort());
    const store = storage.store ?? durableStore;
    const name = storage.name ?? "";
    const rest = () => {
      super.disconnect();
      this.offline = false;
    };
    this.#queue = new Queue(this, { store, name, cluster, writes, writerClaims, timeoutMs: writeTimeoutMs, rest });
  }

  get outbox(): Outbox<Args> {
    return this.#queue as Outbox as Outbox<Args>;
  }

  /**
   * Saves a write, shows it, and sends it when it can. It resolves with the write's id once that is saved. If it rejects,
   * nothing was shown or sent.
   */
  write<Name extends keyof Args & string>(name: Name, args: Args[Name]): Promise<string> {
    return this.#queue.add(name, args);
  }

  /** @internal */
  override open(query: Compiled, options: SubscribeOptions): LiveQuery {
    this.#queue.use();
    return super.open(query, options);
  }

  override waitFor(write: Receipt | Position, options?: { signal?: AbortSignal }): Promise<void> {
    this.#queue.use();
    return super.waitFor(write, options);
  }

  override mutate(mutation: Mutation): Promise<void> {
    this.#queue.use();
    return super.mutate(mutation);
  }

  override setToken(token: string): void {
    super.setToken(token);
    this.#queue.wake();
  }

  override disconnect(): void {
    super.disconnect();
    this.#queue.look();
  }

  override reconnect(): void {
    this.#queue.use();
    super.reconnect();
    this.#queue.wake();
  }

  override close(): void {
    super.close();
    this.#queue.close();
  }

  /**
   * Closes the client and erases the saved rows, whatever the outbox has. Then it rejects with an `UnsentWritesError` if
   * writes stay, unless `unsent` says to keep them. It may be called again, to discard them after all.
   */
  override async signOut({ unsent }: { unsent?: "keep" | "discard" } = {}): Promise<void> {
    const [, count] = await Promise.all([super.signOut(), this.#queue.signOut(unsent === "discard")]);
    if (count > 0 && unsent !== "keep") throw new UnsentWritesError(count);
  }
}

/** Makes a client that has `write` and `outbox`. It throws a TypeError if the options are not valid. */
export const createClient = <Args>(options: OutboxOptions<Args>): OutboxClient<Args> => new OutboxClient(options);
