// The client's side of `@fanlight/client/offline`. It is only types, so a program without that pays nothing for them.

import type { Connection } from "./connection.js";
import type { FanlightError } from "./errors.js";
import type { ClientEvent } from "./events.js";
import type { Item, Progress, Step } from "./records.js";
import type { Results } from "./results.js";
import type { HeldRows } from "./rows.js";
import type { LiveQuery } from "./subscription.js";

/** Where a client keeps its results between runs. `offlineStorage` of `@fanlight/client/offline` makes one. */
export interface OfflineStorage {
  /** Erases the saved rows of every user. Clients that were started before, in any tab, save no more. */
  clear(): Promise<void>;
  /** @internal */
  attach(results: Results, connection: Connection, emit: (event: ClientEvent) => void): Keeper;
}

/** @internal Saves and restores one client's results. */
export interface Keeper {
  /** A connection waits for this, since its hello names what was restored. It never rejects. */
  readonly restored: Promise<void> | undefined;
  /** Gives a new subscription the rows that are kept for its query, if there are any. */
  adopt(subscription: LiveQuery): boolean;
  /** May take over from a subscription that is being closed, whose id is then 0. */
  keep(subscription: LiveQuery): void;
  /** The token's claims are about to change. */
  leaveClaims(): void;
  /** Looks for rows of the token's claims, unless the client has a position already. */
  restore(): void;
  /** Lets closed queries go if an open one has met a limit. Returns whether that one should ask again. */
  makeRoom(subscription: LiveQuery, error: FanlightError): boolean;
  /** What a resume says of its rows, so that a reset need not send them again. */
  summary(held: HeldRows): Uint8Array | undefined;
  /** Fills in the rows that a reset refers to. It throws a Violation unless the whole is the node's. */
  complete(item: Item): void;
  advanced(record: Step | Progress): void;
  /** A subscription has ended with an error. */
  ended(): void;
  /** The client is about to drop its rows. */
  stop(error: FanlightError): void;
}
