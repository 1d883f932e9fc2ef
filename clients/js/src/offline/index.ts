import type { OfflineStorage } from "../storage.js";
import { nobody } from "./era.js";
import { indexedDBStore } from "./indexeddb.js";
import { ResultKeeper } from "./keep.js";
import { Shelf, type Store } from "./shelf.js";

export type { OfflineStorage, Store };

export interface OfflineOptions {
  /** IndexedDB by default. In React Native, pass `AsyncStorage`. */
  store?: Store;
  /** Says whose database the rows are, in place of the client's URLs. Give one if those change, or lead to several. */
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
export function offlineStorage(options: OfflineOptions = {}): OfflineStorage {
  const { store = indexedDBStore, name, keep = 16 } = options;
  const missing = storeMethods.find((method) => typeof store?.[method] !== "function");
  if (missing) throw new TypeError(`the store has no method ${missing}`);
  if (!Number.isInteger(keep) || keep < 0) throw new TypeError(`keep is ${keep}: want a whole number from 0`);
  return {
    store: options.store,
    name,
    clear: () => new Shelf(store, name ?? "").clear(nobody),
    attach(results, connection, emit, signedOut) {
      // A proxy may choose the cluster by any part of a URL.
      const urls = connection.nodes.all.map(({ url }) => url);
      const shelf = name === undefined ? new Shelf(store, "", urls) : new Shelf(store, name);
      return new ResultKeeper(results, connection, emit, shelf, keep, signedOut);
    },
  };
}
