/** A place in the database's log, as `SELECT pg_current_wal_insert_lsn()` prints it: `0/16B3748`. */
export type Position = string;

export function parsePosition(position: Position): bigint {
  const halves = /^([0-9a-f]{1,8})\/([0-9a-f]{1,8})$/i.exec(position);
  if (!halves) throw new TypeError(`${position} is not a position: want an LSN, such as 0/16B3748`);
  return (BigInt(`0x${halves[1]}`) << 32n) | BigInt(`0x${halves[2]}`);
}

export function formatPosition(position: bigint): Position {
  return `${(position >> 32n).toString(16)}/${(position & 0xffffffffn).toString(16)}`.toUpperCase();
}
