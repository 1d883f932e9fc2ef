import type { OfflineStorage } from "../keeper.js";
import { indexedDBStore } from "./indexeddb.js";
import { ResultKeeper } from "./keep.js";
import { Shelf, type Store } from "./shelf.js";

export type { OfflineStorage, Store };

export interface OfflineOptions {
  /** IndexedDB by default. In React Native, pass `AsyncStorage`. */
  store?: Store;
  /** Keeps apart the rows of several databases or applications in one store. */
  name?: string;
  /** How many queries stay subscribed and saved after they were closed, so that their screens open offline too. 16 by default. */
  keep?: number;
}

const storeMethods = ["getItem", "setItem", "removeItem", "getAllKeys"] as const;

/**
 * Makes a client's `storage`. It throws a TypeError if the options are not valid.
 *
 * ```ts
 * const client = createClient({ url, token, storage: offlineStorage() });
 * ```
 */
export function offlineStorage({ store = indexedDBStore, name = "", keep = 16 }: OfflineOptions = {}): OfflineStorage {
  const missing = storeMethods.find((method) => typeof store?.[method] !== "function");
  if (missing) throw new TypeError(`the store has no method ${missing}`);
  if (!Number.isInteger(keep) || keep < 0) throw new TypeError(`keep is ${keep}: want a whole number from 0`);
  return {
    clear: () => new Shelf(store, name).clear(),
    attach: (results, connection, emit) => new ResultKeeper(results, connection, emit, new Shelf(store, name), keep),
  };
}
