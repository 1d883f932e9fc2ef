// The client's side of `@fanlight/client/offline`. It is only types, so a program without that pays nothing for them.

import type { FanlightError } from "./errors.js";
import type { LiveQuery, QueryKeeper } from "./livequery.js";
import type { Item, Progress, Step } from "./records.js";
import type { HeldRows } from "./rows.js";

/** @internal Saves and restores one client's results. */
export interface Keeper extends QueryKeeper {
  /** A connection waits for this, since its hello names what was restored. It never rejects. */
  readonly restored: Promise<void> | undefined;
  /** Gives a new subscription the rows that are kept for its query, if there are any. */
  adopt(subscription: LiveQuery): boolean;
  /** The token's claims are about to change. */
  leaveClaims(): void;
  /** Looks for rows of the token's claims, unless the client has a position already. */
  restore(): void;
  /** What a resume says of its rows, so that a reset need not send them again. */
  summary(held: HeldRows): Uint8Array | undefined;
  /** Fills in the rows that a reset refers to. It throws a Violation unless the whole is the node's. */
  complete(item: Item): void;
  advanced(record: Step | Progress): void;
  /** The client is about to drop its rows. */
  stop(error: FanlightError): void;
}
