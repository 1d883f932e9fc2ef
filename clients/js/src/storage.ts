import type { Connection } from "./connection.js";
import type { ClientEvent } from "./events.js";
import type { Keeper } from "./keeper.js";
import type { Store } from "./offline/shelf.js";
import type { Results } from "./results.js";

/** Where a client keeps its results between runs. `offlineStorage` of `@fanlight/client/offline` makes one. */
export interface OfflineStorage {
  /** Erases the saved rows of every user. Clients that were started before, in any tab, save no more. */
  clear(): Promise<void>;
  /** @internal As the application gave them, for an outbox. */
  readonly store: Store | undefined;
  /** @internal */
  readonly name: string | undefined;
  /** @internal `signedOut` hears that another client has signed this one's user out. */
  attach(results: Results, connection: Connection, emit: (event: ClientEvent) => void, signedOut: () => void): Keeper;
}
