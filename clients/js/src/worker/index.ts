import { Client, type ClientOptions } from "../client.js";
import { closedError } from "../errors.js";
import { compile, type Query, type RowOf } from "../query.js";
import { Feed, type RowChanges } from "./feed.js";
import type { ChangedRow } from "./pair.js";

export type { ChangedRow, RowChanges };

export interface ChangesOptions {
  /** The cursor of the last changes that were handled. Without one, the first are a reset. */
  from?: string | null | undefined;
  /** The names of the columns that identify a row. By default `id`, if there is one. With none, no row counts as changed. */
  key?: readonly string[] | undefined;
  /** Ends the loop with its reason. */
  signal?: AbortSignal | undefined;
}

/** A client that can also follow a query row by row. */
export class WorkerClient extends Client {
  readonly #options: ClientOptions;
  /** The connections of `changes`. */
  readonly #feeds = new Set<Client>();
  #closed = false;
  #tokenWasSet = false;

  constructor(options: ClientOptions) {
    super(options);
    this.#options = { ...options, merge: false, storage: undefined, lastToken: undefined };
  }

  /**
   * Gives each transaction's changes to a query's result, and throws the query's error. It has a connection of its
   * own, so a slow loop holds up no subscription.
   */
  async *changes<Q extends Query>(query: Q, options: ChangesOptions = {}): AsyncGenerator<RowChanges<RowOf<Q>>, void> {
    if (this.#closed) throw closedError();
    const { from, key, signal } = options;
    signal?.throwIfAborted();
    const own = new Client(this.#options);
    const { token } = this.connection.tokens;
    if (this.#tokenWasSet && token) own.setToken(token);
    const close = () => own.close();
    this.#feeds.add(own);
    signal?.addEventListener("abort", close);
    try {
      const feed = new Feed(own, compile(query, this.#options), from, key);
      for (;;) yield (await feed.next()) as RowChanges<RowOf<Q>>;
    } catch (error) {
      throw signal?.aborted ? signal.reason : error;
    } finally {
      signal?.removeEventListener("abort", close);
      this.#feeds.delete(own);
      close();
    }
  }

  override setToken(token: string): void {
    super.setToken(token);
    this.#tokenWasSet = true;
    for (const own of this.#feeds) own.setToken(token);
  }

  override close(): void {
    super.close();
    this.#closed = true;
    for (const own of this.#feeds) own.close();
  }
}

/** Makes a client that has `changes`. It throws a TypeError if the options are not valid. */
export const createClient = (options: ClientOptions): WorkerClient => new WorkerClient(options);
