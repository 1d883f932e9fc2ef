// How a write lies in a store. Its body is written once, so no tab can bring back one that another has removed.
//
// - `fanlight-outbox/USER/ID` is the body. In format 1 it also had all arguments, and what is now the mark.
// - `fanlight-outbox-parts/USER/ID/TIME/N` are the pieces of long arguments. They come before the body, and go after it.
// - `fanlight-outbox-marks/USER/ID/RETRIES` says what has become of it. The highest counts, so a slow tab undoes no retry.

import { digest } from "../owner.js";
import type { Receipt } from "../position.js";
import type { Refusal } from "../writekey.js";
import { parseArgs } from "./args.js";

export const bodies = "fanlight-outbox/";
export const parts = "fanlight-outbox-parts/";
export const marks = "fanlight-outbox-marks/";

const format = 2;
/** Android's `AsyncStorage` saves a value of over 2 MB, and then cannot read it. A character takes up to three bytes. */
const partLength = 500_000;
/** A server need not keep the key of a confirmed write for longer. */
export const keptAtMostMs = 86_400_000;

export type Stand = readonly [history: string, position: string];

/** What can change of a write. */
export interface Mark {
  /** That of its `Writer`. */
  readonly owner: string;
  /** The `name` of its client's storage, or the empty text. Format 1 did not say. */
  readonly storage: string | undefined;
  readonly order: number;
  readonly key: string;
  readonly retries: number;
  /** Where the sender's results stood before its first attempt. Later rows may have the write. */
  readonly sent?: Stand | undefined;
  readonly refusal?: Refusal | undefined;
  /** Where results had it, and when by the device's clock. It stays a while, since saved rows may lack it and a failover lose it. */
  readonly confirmed?:
    | { readonly stand: Stand; readonly at: number; readonly receipt?: Receipt | undefined }
    | undefined;
}

/** A saved write. */
export interface Entry extends Mark {
  readonly id: string;
  readonly name: string;
  readonly args: string;
  /** The arguments for `outbox.writes`. */
  readonly listedArgs: unknown;
  readonly madeAt: number;
}

/** The stand of a confirmed write that some client has found due again. Any other must know that too. */
export const nowhere: Stand = ["0", "0"];

/** Whether a confirmed write may still be sent again. */
export const isKept = ({ confirmed }: Entry): boolean => !!confirmed && Date.now() - confirmed.at < keptAtMostMs;

/** Whether a write is to be sent by a client whose rows are of a history. A new one may lack what was confirmed in the last. */
export function isDue(entry: Entry, history: bigint): boolean {
  const last = entry.confirmed?.stand[0];
  return !entry.refusal && (!last || (isKept(entry) && (last === "0" || (!!history && last !== `${history}`))));
}

/** Tabs that retry one write at once must agree on its next key. */
export const keyAfter = (key: string): string => key.slice(0, key.indexOf("-") + 1) + digest(key).slice(0, 32);

export function printBody({ id, owner, storage, order, key, name, args, madeAt }: Entry): [string, string[]] {
  const head = { format, id, owner, storage, order, key, name, madeAt };
  if (args.length <= partLength) return [JSON.stringify({ ...head, args }), []];
  const count = Math.ceil(args.length / partLength);
  // JSON escapes half of a surrogate pair, which a store might not keep.
  const pieces = Array.from({ length: count }, (_, i) =>
    JSON.stringify(args.slice(i * partLength, (i + 1) * partLength)),
  );
  return [JSON.stringify({ ...head, parts: count }), pieces];
}

/** Gives nothing for a text that is no JSON. */
export function parseJSON<T>(text: string | null | undefined): T | undefined {
  try {
    return JSON.parse(text ?? "") ?? undefined;
  } catch {
    return undefined;
  }
}

export type Head = Omit<Entry, "listedArgs"> & { format: number; parts?: number };

function isSound({ owner, key, order, sent, confirmed }: Mark): boolean {
  const stands = [...(sent ?? []), ...(confirmed ? confirmed.stand : [])];
  const named = typeof owner === "string" && typeof key === "string";
  return named && Number.isFinite(order) && stands.every((number) => /^\d+$/.test(number));
}

/** Gives nothing for one that is damaged, or of a later format. */
export function parseBody(head: Head, pieces: readonly (string | null | undefined)[]): Entry | undefined {
  try {
    const args = head.parts ? pieces.map((piece) => JSON.parse(piece ?? "")).join("") : head.args;
    const named = typeof head.id === "string" && typeof head.name === "string" && Number.isFinite(head.madeAt);
    const sound = [1, format].includes(head.format) && named && isSound(head);
    return sound ? { ...head, args, listedArgs: parseArgs(args), retries: 0 } : undefined;
  } catch {
    return undefined;
  }
}

/** A mark names its body's key, which a tab that writes format 1 changes at a retry. */
export const printMark = (
  body: Entry,
  { owner, storage, order, key, retries, sent, refusal, confirmed }: Mark,
): string => JSON.stringify({ of: body.key, owner, storage, order, key, retries, sent, refusal, confirmed });

/** Gives nothing if the mark is damaged, since the write may have been sent under a later key. */
export function withMark(body: Entry, text: string | null | undefined): Entry | undefined {
  if (!text) return body;
  try {
    const mark = JSON.parse(text);
    if (mark.of !== body.key) return body;
    return isSound(mark) ? { ...body, sent: undefined, refusal: undefined, ...mark } : undefined;
  } catch {
    return undefined;
  }
}
