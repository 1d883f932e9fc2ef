// The client's side of `@fanlight/client/offline`. It is only types, so a program without that pays nothing for them.

import type { Claims } from "./claims.js";
import type { FanlightError } from "./errors.js";
import type { LiveQuery, QueryKeeper } from "./livequery.js";
import type { Progress, Step } from "./records.js";

/** Saves and restores one client's results. */
export interface Keeper extends QueryKeeper {
  /** A connection waits for this, since its hello names what was restored. It never rejects. */
  readonly restored: Promise<void> | undefined;
  /** Gives a new subscription the rows that are kept for its query, if there are any. */
  adopt(subscription: LiveQuery): boolean;
  /** The token's claims are about to change. */
  leaveClaims(): void;
  /** Looks for rows of the token's claims, unless the client has a position already. */
  restore(): void;
  /** Closes a subscription once it has rows, and keeps its query until a time. */
  pin(subscription: LiveQuery, until: number): Promise<void>;
  advanced(record: Step | Progress): void;
  /** A token with these claims was revoked, and the client goes on. */
  revoked(claims: Claims): void;
  /** Erases all, and ends the user's other clients. */
  signOut(): Promise<void>;
  /** Looks whether the user has signed out elsewhere. It never rejects. */
  look(): Promise<void>;
  /** The client is about to drop its rows. */
  stop(error: FanlightError): void;
}
