/** Whose some rows are, and of when. Held, saved, preloaded and guessed rows all have one. */
export interface Origin {
  /** Their `Claims`, or a name for them. Empty if they are not known. */
  claims: string;
  history: bigint;
  /** Since when the rows are known to be as they are. For a guess, where the client stood when the write began. */
  position: bigint;
}

/** That of each array of a node's rows that a result has. */
export const origins = new WeakMap<readonly unknown[], Origin>();

/** Gives rows that were made from others the origin of those. */
export function madeFrom<Rows extends readonly unknown[]>(source: readonly unknown[], rows: Rows): Rows {
  const origin = origins.get(source);
  if (origin) origins.set(rows, origin);
  return rows;
}

/**
 * Decides whether rows may be shown to the bearer of some claims, and over other rows or in their place. Unknown
 * claims match none, and no rows may hide later ones. Positions of two histories cannot be compared.
 */
export const mayShow = (rows: Origin, claims: string, over?: Origin): boolean =>
  !!claims && rows.claims === claims && (!over || (over.history === rows.history && over.position <= rows.position));
