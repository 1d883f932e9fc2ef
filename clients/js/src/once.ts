// A server's side of the outbox: each write is decided once, however often and however late it arrives.

import { FanlightError } from "./errors.js";
import { lend } from "./nesting.js";
import type { Receipt } from "./position.js";
import { receiptSql } from "./receipt.js";
import { keyPrefix, type Refusal } from "./writekey.js";

/** Makes the table of `applyOnce`. Put it in a migration. With no policy, only its owner reaches the rows. */
export const appliedWritesSql = `CREATE TABLE IF NOT EXISTS applied_writes (
  key text PRIMARY KEY, refusal text, decided_at timestamptz NOT NULL DEFAULT now());
ALTER TABLE applied_writes ENABLE ROW LEVEL SECURITY`;

/** Throw it in `applyOnce` to refuse a write for good. The user's device gets the message and the code. */
export class RefusedWrite extends Error {
  override name = "RefusedWrite";

  constructor(
    message: string,
    readonly code?: string,
  ) {
    super(message);
  }
}

/** What `applyOnce` needs of a connection from a pool of the package `pg`. */
export interface PoolConnection {
  query(text: string, values?: unknown[]): Promise<{ rows: Record<string, unknown>[] }>;
  release(destroy?: boolean): void;
  on?(event: "error", listener: () => void): unknown;
  off?(event: "error", listener: () => void): unknown;
}

/** `pg` declares a second `connect`, with a callback. Naming both lets TypeScript infer the first one's connection. */
type Pool<Db> = { connect(): Promise<Db>; connect(callback: never): void };

export interface WriteRequest {
  /** The key that the outbox gave to `run`. */
  key: unknown;
  /** The `sub` of the user whom your server has authenticated for this request. */
  user: string | number | bigint;
}

/** Bad data, a broken constraint, a view's check, a policy or grant, too large a value, and `RAISE`. */
const finalStates = /^(2[23]...|44000|42501|54000|P0001)$/;

/** Query builders wrap the driver's error in one of their own. */
function refusalOf(error: unknown, depth = 0): Refusal | undefined {
  if (!(error instanceof Error) || depth > 4) return undefined;
  const { message, code } = error as RefusedWrite;
  if (error.name === "RefusedWrite" || finalStates.test(`${code}`)) return { message, code };
  return refusalOf(error.cause, depth + 1);
}

/**
 * Runs `apply` in a transaction, unless that key was decided before, and gives the answer for the outbox. A refusal is
 * recorded too, or a copy of the request that was held up could commit after later writes.
 *
 * It rejects with any other error, and with the code 28000 if the key is another user's. The outbox then tries again.
 */
export async function applyOnce<Db extends PoolConnection>(
  pool: Pool<Db>,
  { key, user }: WriteRequest,
  apply: (db: Db) => unknown,
): Promise<{ receipt: Receipt; refusal?: Refusal }> {
  if (typeof key !== "string" || !/^[0-9a-f]{32}-[0-9a-f]{32}$/.test(key)) {
    throw new FanlightError("22023", "the write has no valid key: want the one that the outbox gave to run");
  }
  if (!key.startsWith(keyPrefix(`${user}`))) {
    throw new FanlightError("28000", "the write is another user's: want the sub of the token that it was made under");
  }
  try {
    return await decide(pool, key, apply);
  } catch (error) {
    const refusal = refusalOf(error);
    if (!refusal) throw error;
    // If a copy has been applied in between, that is the answer.
    return decide(pool, key, () => {}, refusal);
  }
}

/** Tells a connection's transactions apart, whatever its settings. */
const began = "CAST(extract(epoch FROM now()) AS text) AS began";

/** Records an outcome in one transaction, unless the key has one. Gives the outcome that holds. */
async function decide<Db extends PoolConnection>(
  pool: Pool<Db>,
  key: string,
  apply: (db: Db) => unknown,
  refusal?: Refusal,
) {
  const db = await pool.connect();
  // A lost connection fails its query too. With no listener, it would end the process.
  const ignore = () => {};
  db.on?.("error", ignore);
  let clean = false;
  try {
    await db.query("BEGIN");
    // This waits for a copy of the request that is still under way.
    const added = await db.query(
      `INSERT INTO applied_writes (key, refusal) VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING refusal, ${began}`,
      [key, refusal ? JSON.stringify(refusal) : null],
    );
    if (added.rows[0] && !(await lend(db, apply))) throw new RefusedWrite("the server rolled the write back");
    const outcome =
      added.rows[0] ?? (await db.query("SELECT refusal FROM applied_writes WHERE key = $1", [key])).rows[0]!;
    const last = (await db.query(`SELECT receipt, ${began} FROM (${receiptSql}) made`)).rows[0]!;
    if (added.rows[0] && last.began !== added.rows[0].began) {
      throw new Error("the write has ended its own transaction, so a part of it may have been committed");
    }
    const receipt = last.receipt as Receipt;
    await db.query("COMMIT");
    clean = true;
    return outcome.refusal ? { receipt, refusal: JSON.parse(outcome.refusal as string) as Refusal } : { receipt };
  } finally {
    if (!clean) clean = await db.query("ROLLBACK").then(Boolean, () => false);
    if (clean) db.off?.("error", ignore);
    db.release(!clean);
  }
}
