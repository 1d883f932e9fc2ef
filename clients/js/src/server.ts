// For an application's server: queries that are answered once, over HTTP, and its writes.

import type { Cell } from "./bytes.js";
import { claimsOf } from "./claims.js";
import { asError, FanlightError } from "./errors.js";
import { arePublic, ownerOf } from "./owner.js";
import { formatPosition, isReceipt, type Position, parsePosition, type Receipt } from "./position.js";
import { compile, type Query, type RowOf, type RowOptions } from "./query.js";
import type { Column } from "./records.js";
import type { Statement } from "./requests.js";
import { dependsOnZone } from "./zoned.js";

export { appliedWritesSql, applyOnce, type PoolConnection, RefusedWrite, type WriteRequest } from "./once.js";
export { firstPage } from "./pages.js";
export { receiptSql } from "./receipt.js";

export interface RequestOptions extends RowOptions {
  /** A node or several, as for `createClient` or with `http`. They are tried in order. */
  url: string | readonly string[];
  /** The JWT of the user whose rows are wanted. */
  token: string;
  /** The queries are answered only after this write, or at or past this position. */
  after?: Receipt | Position | undefined;
  signal?: AbortSignal | undefined;
  /** How long each node may take. 10 seconds by default. */
  timeoutMs?: number | undefined;
}

/** Results at one position. It is plain JSON, so any framework can hand it to the browser. */
export interface Preloaded {
  readonly position: Position;
  /** That of the position. Nodes before 0.3.0 do not tell. */
  readonly history?: string | undefined;
  /** A hash of its token's claims, or `public` for any visitor's. A client with other claims does not show it. */
  readonly owner: string;
  readonly results: readonly PreloadedResult[];
}

/** Its parameters have every Date in UTC. */
interface PreloadedResult extends Statement {
  readonly columns: readonly Column[];
  readonly rows: readonly Cell[][];
  /** The parameters in the server's time zone, if the rows may depend on that. A device in another does not show them. */
  readonly localParams?: readonly Cell[];
}

/** Answers queries at one position, for `usePreloadedQuery`. It rejects with the first error of any. */
export async function preload(queries: readonly Query[], options: RequestOptions): Promise<Preloaded> {
  const compiled = queries.map((one) => compile(one, options));
  const [answer, ...zoned] = await Promise.all([
    ask(compiled, options),
    ...compiled.map((one) => dependsOnZone(one, (probe) => ask([probe], options))),
  ]);
  const claims = claimsOf(options.token);
  return {
    ...answer,
    owner: arePublic(claims) ? "public" : ownerOf(claims),
    results: compiled.map((one, i) => ({
      ...answer.results[i]!,
      sql: one.sql,
      params: one.portableParams!(),
      ...(zoned[i] && { localParams: one.params }),
    })),
  };
}

/** Gives a query's rows once, as a subscription would. */
export async function query<Q extends Query>(
  query: Q,
  options: RequestOptions,
): Promise<{ rows: RowOf<Q>[]; columns: readonly Column[]; position: Position }> {
  const compiled = compile(query, options);
  const { position, results } = await ask([compiled], options);
  const { columns, rows } = results[0]!;
  return { rows: rows.map(compiled.rowMaker(columns, options)) as RowOf<Q>[], columns, position };
}

type Answer = Omit<Preloaded, "owner">;

async function ask(statements: readonly Statement[], options: RequestOptions): Promise<Answer> {
  const { url, token, signal, timeoutMs = 10_000 } = options;
  const after =
    options.after && isReceipt(options.after) ? formatPosition(parsePosition(options.after)) : options.after;
  const body = JSON.stringify({ queries: statements.map(({ sql, params }) => ({ sql, params })), after });
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  let failure: Error = new TypeError("no url: want a node's address");
  for (const node of [url ?? []].flat()) {
    const address = new URL(node.replace(/^ws/i, "http"));
    address.pathname = address.pathname.replace(/\/?$/, "/query");
    try {
      const limit = AbortSignal.timeout(timeoutMs);
      const either = signal ? AbortSignal.any([signal, limit]) : limit;
      const response = await fetch(address, { method: "POST", headers, body, signal: either });
      const answer = await response.json();
      if (response.ok && answer.results) return answer;
      if (!/^[0-9A-Z]{5}$/.test(answer.code)) throw new Error(`status ${response.status} is not from a node`);
      failure = new FanlightError(answer.code, answer.message);
      if (response.status < 500 && response.status !== 429) break;
    } catch (error) {
      signal?.throwIfAborted();
      failure = new FanlightError("08001", `no answer from ${address}: ${asError(error).message}`);
    }
  }
  throw failure;
}
