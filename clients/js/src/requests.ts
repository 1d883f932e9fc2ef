// What a client says, as docs/reference/protocol.md defines it. Each function gives one WebSocket message.

import { type Cell, Writer } from "./bytes.js";
import type { Place } from "./records.js";

const version = 2;

/** SQL and its parameters. */
export interface Statement {
  readonly sql: string;
  readonly params: readonly Cell[];
}

const request = (kind: number) => new Writer().byte(kind);

export function hello(token: string, merge: boolean, place: Place, resumes: number): Uint8Array {
  const out = request(1).uint(version).string(token).byte(Number(merge));
  return out.fixed64(place.history).bigUint(place.position).int(place.commitMicros).uint(resumes).bytes;
}

export function resume(
  id: number,
  query: Statement,
  cursor: Uint8Array,
  hash: number,
  summary?: Uint8Array,
): Uint8Array {
  const out = request(2).uint(id).string(query.sql).row(query.params).opaque(cursor).uint(hash);
  return (summary ? out.opaque(summary) : out).bytes;
}

export function subscribe(id: number, { sql, params }: Statement, after: bigint, summary?: Uint8Array): Uint8Array {
  const out = request(3).uint(id).string(sql).row(params).bigUint(after);
  return (summary ? out.opaque(summary) : out).bytes;
}

export const unsubscribe = (id: number): Uint8Array => request(4).uint(id).bytes;

export const refresh = (token: string): Uint8Array => request(5).string(token).bytes;

export const ping = (position: bigint): Uint8Array => request(6).bigUint(position).bytes;

export const awaitPosition = (position: bigint): Uint8Array => request(7).bigUint(position).bytes;

export const findReceipt = (id: number, receipt: string, { history, position }: Place): Uint8Array =>
  request(8).uint(id).string(receipt).fixed64(history).bigUint(position).bytes;

export const askForSpare = (): Uint8Array => request(9).bytes;

export const watch = (node: number): Uint8Array => request(10).uint(node).bytes;
