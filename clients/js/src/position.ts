/** A place in the database's log, as `SELECT pg_current_wal_insert_lsn()` prints it: `0/16B3748`. */
export type Position = string;

/** The name of a write, which `receiptSql` of `@fanlight/client/server` gives. */
export type Receipt = string;

export const isReceipt = (write: Receipt | Position): boolean => write.includes(".");

/** A receipt begins with a position from before its commit. */
export function parsePosition(position: Receipt | Position): bigint {
  const halves = /^([0-9a-f]{1,8})\/([0-9a-f]{1,8})(?:\.\d{1,18}\.[0-9a-f-]{36})?$/i.exec(position);
  if (!halves) throw new TypeError(`${position} is not a position or a receipt: want an LSN, or what receiptSql gave`);
  return (BigInt(`0x${halves[1]}`) << 32n) | BigInt(`0x${halves[2]}`);
}

export function formatPosition(position: bigint): Position {
  return `${(position >> 32n).toString(16)}/${(position & 0xffffffffn).toString(16)}`.toUpperCase();
}
