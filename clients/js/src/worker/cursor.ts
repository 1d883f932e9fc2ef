import type { Place, Reset } from "../records.js";
import type { Statement } from "../requests.js";

const format = 1;

/** All that a resume needs. Edits name rows by their place, so that includes the rows. */
export type Saved = Place & Pick<Reset, "cursor" | "columns" | "rows">;

export function printCursor({ sql, params }: Statement, saved: Saved): string {
  const plain = { history: `${saved.history}`, position: `${saved.position}`, cursor: [...saved.cursor] };
  return JSON.stringify({ format, sql, params, ...saved, ...plain });
}

export function parseCursor({ sql, params }: Statement, text: string): Saved {
  try {
    const { history, position, commitMicros, cursor, columns, rows, ...query } = JSON.parse(text);
    if (JSON.stringify(query) !== JSON.stringify({ format, sql, params })) throw new Error("another query or format");
    const place = { history: BigInt(history), position: BigInt(position), commitMicros: Number(BigInt(commitMicros)) };
    return { ...place, cursor: Uint8Array.from(cursor), columns, rows };
  } catch (cause) {
    throw new TypeError("the cursor is not one of this query: start without it", { cause });
  }
}
