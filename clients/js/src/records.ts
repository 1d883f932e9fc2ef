// What a node says, as docs/reference/protocol.md defines it.

import { type Cell, Reader } from "./bytes.js";
import { FanlightError, Violation } from "./errors.js";

/** A column of a result. */
export interface Column {
  readonly name: string;
  /** PostgreSQL's name for the type, such as `bigint` or `text[]`. */
  readonly type: string;
}

/** A position, and the history within which it compares. Both are 0 until a node has sent one. */
export interface Place {
  readonly history: bigint;
  readonly position: bigint;
  /** The primary's time of the commit there. A restored primary uses positions again, but not times. */
  readonly commitMicros: number;
}

export const nowhere: Place = { history: 0n, position: 0n, commitMicros: 0 };

export type Edit =
  | { kind: "insert"; to: number; cells: Cell[] }
  | { kind: "remove"; from: number }
  | { kind: "change"; from: number; to: number; cells: [column: number, cell: Cell][] };

export interface Reset {
  kind: "reset";
  reason: string;
  cursor: Uint8Array;
  columns: Column[];
  rows: Cell[][];
  /** Set while `rows` has only those that the client lacks. It says where the others go. */
  patch?: Uint8Array | undefined;
}

/** The first rows of a reset that was to bring `count`. */
export interface Arrived {
  rows: Cell[][];
  count: number;
}

export type Item = { id: number } & (
  | { kind: "update"; edits: Edit[] }
  | Reset
  | { kind: "end"; error: FanlightError }
  | { kind: "stale" }
);

export interface Step extends Place {
  kind: "step";
  replayed: boolean;
  /** The first commit of a merged step. */
  first: bigint | undefined;
  items: Item[];
}

export interface Progress extends Place {
  kind: "progress";
  freshAsOf: number;
}

/** Asks the client to move between two nodes. If it knows them by other names, it looks at so many. */
export interface Advice {
  kind: "advice";
  from: number;
  to: number;
  looks: number;
}

/** Says where to go if the node is lost, and whether to keep a spare link there. `node` is the sender's id. */
export interface Offer {
  kind: "offer";
  node: number;
  from: number;
  to: number;
  keep: number;
}

/** What a node knows of a receipt. The position includes the commit, if there is one. */
export interface Finding {
  kind: "finding";
  id: number;
  outcome: number;
  position: bigint;
}

/** Its outcomes. */
export const unknown = 0;
export const absent = 1;
export const committed = 2;

/** The flags of a pong's standing. */
export const readyFlag = 1;
export const roomFlag = 2;
export const stayFlag = 4;
export const holdFlag = 8;
export const receiptsFlag = 16;
export const continuesFlag = 32;
export const busyFlag = 64;

export type NodeRecord =
  | Advice
  | Finding
  | Offer
  | Step
  | Progress
  | { kind: "history" | "warning" }
  | { kind: "pong"; clock: number; standing: number }
  | { kind: "accept"; lifetimeMs: number }
  | { kind: "reject"; id: number; error: FanlightError }
  | { kind: "close"; error: FanlightError }
  | { kind: "cursor"; id: number; cursor: Uint8Array };

const replayedFlag = 1;
const mergedFlag = 2;

/** Reads the messages of one connection, in order. After it has thrown, it is useless. */
export class Decoder {
  readonly #place: { -readonly [Key in keyof Place]: Place[Key] };
  #parts: Uint8Array[] = [];
  /** Set once the connection has broken. */
  #arrived: Map<number, Arrived> | undefined;

  /** `start` is what the hello said. */
  constructor(start: Place) {
    this.#place = { ...start };
  }

  /** Gives the records of the batch that this message ends, or none if the batch goes on. */
  *records(message: unknown): Generator<NodeRecord> {
    if (typeof message === "string") throw new Violation("message");
    const bytes = new Uint8Array(message as ArrayBuffer);
    if (bytes[0] !== 0 && bytes[0] !== 1) throw new Violation("message");
    this.#parts.push(bytes.subarray(1));
    if (bytes[0] === 1) return;
    const input = new Reader(join(this.#parts));
    this.#parts = [];
    while (input.left > 0) yield this.#record(input);
  }

  /** Gives the rows of the resets in a batch that was cut off, by subscription. The decoder is useless after it. */
  salvage(): Map<number, Arrived> {
    this.#arrived = new Map();
    try {
      for (const input = new Reader(join(this.#parts)); input.left > 0; ) this.#record(input);
    } catch {
      // That is where it ends.
    }
    return this.#arrived;
  }

  #record(input: Reader): NodeRecord {
    const place = this.#place;
    switch (input.byte()) {
      case 1:
        return this.#step(input);
      case 2:
        this.#advance(input);
        place.commitMicros += input.int();
        return { kind: "progress", ...place, freshAsOf: input.uint() };
      case 3: {
        const history = input.fixed64();
        if (!history || history === place.history) throw new Violation("history");
        place.history = history;
        place.position = 0n;
        return { kind: "history" };
      }
      case 4:
        return { kind: "pong", clock: input.uint(), standing: input.byte() };
      case 5:
        return { kind: "accept", lifetimeMs: input.uint() };
      case 6:
        return { kind: "reject", id: input.uint(), error: readError(input) };
      case 7:
        return { kind: "close", error: readError(input) };
      case 8:
        return { kind: "cursor", id: input.uint(), cursor: input.opaque() };
      case 9:
        return { kind: "advice", from: input.uint(), to: input.uint(), looks: input.uint() };
      case 10:
        return { kind: "finding", id: input.uint(), outcome: input.byte(), position: input.bigUint() };
      case 11:
        return { kind: "offer", node: input.uint(), from: input.uint(), to: input.uint(), keep: input.byte() };
      case 12:
        return { kind: "warning" };
    }
    throw new Violation("record");
  }

  #advance(input: Reader): bigint {
    if (!this.#place.history) throw new Violation("position");
    this.#place.position += input.bigUint();
    return this.#place.position;
  }

  #step(input: Reader): Step {
    const flags = input.byte();
    if (flags > (replayedFlag | mergedFlag)) throw new Violation("step");
    const position = this.#advance(input);
    const first = flags & mergedFlag ? position - input.bigUint() : undefined;
    this.#place.commitMicros += input.int();
    const items: Item[] = [];
    for (let kind = input.byte(); kind; kind = input.byte()) items.push(readItem(input, kind, this.#arrived));
    return { kind: "step", ...this.#place, replayed: !!(flags & replayedFlag), first, items };
  }
}

function join(parts: Uint8Array[]): Uint8Array {
  if (parts.length === 1) return parts[0]!;
  const whole = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

const readError = (input: Reader) => new FanlightError(input.string(), input.string(), input.uint());

function readItem(input: Reader, kind: number, arrived?: Map<number, Arrived>): Item {
  const id = input.uint();
  switch (kind) {
    case 1: {
      const edits: Edit[] = [];
      for (let edit = input.byte(); edit; edit = input.byte()) edits.push(readEdit(input, edit));
      return { kind: "update", id, edits };
    }
    case 2:
    case 5: {
      const reason = input.string();
      const cursor = input.opaque();
      const columns = input.list(() => ({ name: input.string(), type: input.string() }));
      const rows: Cell[][] = [];
      const count = input.uint();
      arrived?.set(id, { rows, count });
      while (rows.length < count) rows.push(input.list(input.cell));
      if (rows.some((row) => row.length !== columns.length)) throw new Violation("row");
      if (cursor.length === 0) throw new Violation("cursor");
      return { kind: "reset", id, reason, cursor, columns, rows, patch: kind === 5 ? input.opaque() : undefined };
    }
    case 3:
      return { kind: "end", id, error: readError(input) };
    case 4:
      return { kind: "stale", id };
  }
  throw new Violation("item");
}

function readEdit(input: Reader, kind: number): Edit {
  switch (kind) {
    case 1:
      return { kind: "insert", to: input.uint(), cells: input.list(input.cell) };
    case 2:
      return { kind: "remove", from: input.uint() };
    case 3: {
      const edit: Edit = { kind: "change", from: input.uint(), to: input.uint(), cells: [] };
      for (let column = input.uint(); column; column = input.uint()) edit.cells.push([column - 1, input.cell()]);
      return edit;
    }
  }
  throw new Violation("edit");
}
