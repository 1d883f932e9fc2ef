import type { FanlightError } from "./errors.js";
import type { Position } from "./position.js";
import type { Change } from "./subscription.js";

/** Something that happened to a client. */
export type ClientEvent =
  /** One whole transaction, or the start or end of subscriptions. All of it has been applied. */
  | {
      readonly kind: "step";
      readonly position: Position;
      readonly changes: readonly Change[];
      /** The database's time of the commit, in milliseconds since 1970. */
      readonly commitTime: number;
      /** The first commit of a step that covers several. */
      readonly first: Position | undefined;
      /** The client missed this step while it was away. */
      readonly replayed: boolean;
    }
  /** `progress`: every result still holds at a later position. `reached`: a `waitFor` is about to resolve. */
  | { readonly kind: "progress" | "reached"; readonly position: Position }
  /** The results may be more than 2 seconds behind the database, or no longer are. */
  | { readonly kind: "stale" | "live" }
  /** A node has begun to serve the client. */
  | { readonly kind: "connected"; readonly url: string }
  /** A connection, or an attempt at one, ended. The client tries again. */
  | { readonly kind: "disconnected"; readonly url: string; readonly error: Error }
  /** The `storage` could not be read or written. The client works on without it, and tries again. */
  | { readonly kind: "unsaved"; readonly error: Error }
  /** The client has given up, as on a bad token or a sign-out in another tab, and every subscription has that error. */
  | { readonly kind: "failed"; readonly url: string; readonly error: FanlightError };
