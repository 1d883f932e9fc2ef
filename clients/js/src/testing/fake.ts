import { Client, type SubscribeOptions } from "../client.js";
import { FanlightError } from "../errors.js";
import type { LiveQuery } from "../livequery.js";
import { formatPosition, type Receipt } from "../position.js";
import { type Compiled, compile, type Query, type RowOf, type RowOptions } from "../query.js";
import { viewsOf } from "../sources.js";
import { MemoryNode, MemorySocket } from "./node.js";

/**
 * The real client, on a node in memory that gives the rows which a test sets. A query that has none set stays `loading`.
 * `disconnect` turns results stale, as ever. Close it after the test.
 */
export class FakeClient extends Client {
  readonly #node: MemoryNode;
  /** The rows never become text, so that any query's come back as they were given. The node has their places here. */
  readonly #rows: unknown[] = [];
  readonly #places = new Map<unknown, string>();

  constructor(options: RowOptions = {}) {
    const node = new MemoryNode();
    class Socket extends MemorySocket {
      constructor() {
        super(node);
      }
    }
    super({ ...options, url: "ws://fake.invalid", token: "fake", WebSocket: Socket });
    this.#node = node;
    viewsOf(this).compile = (query) => compile(query, options);
  }

  /** Sets a query's rows. Calls in one task are one transaction. It gives the receipt, for `mutate` and `waitFor`. */
  set<Q extends Query>(query: Q, rows: readonly RowOf<Q>[]): Receipt {
    const cells = rows.map((row) => {
      if (!this.#places.has(row)) this.#places.set(row, `${this.#rows.push(row) - 1}`);
      return this.#places.get(row)!;
    });
    this.#node.set(compile(query, this.results.options), cells);
    return `${formatPosition(BigInt(this.#node.position - 1))}.0.00000000-0000-4000-8000-000000000000`;
  }

  /** Ends a query with an error, by default that of a missing grant. */
  fail(query: Query, { code = "42501", message = "permission denied" } = {}): void {
    this.#node.set(compile(query, this.results.options), new FanlightError(code, message));
  }

  /** @internal */
  override open(query: Compiled, options: SubscribeOptions): LiveQuery {
    return super.open({ ...query, rowMaker: () => (cells) => this.#rows[Number(cells[0])] }, options);
  }
}

/** Makes a client that needs no network. The options are those for rows, such as `kysely`. */
export const fakeClient = (options?: RowOptions): FakeClient => new FakeClient(options);
