import type { Store } from "./shelf.js";

const name = "fanlight";

const open = (): Promise<IDBDatabase> =>
  new Promise((resolve, reject) => {
    if (!globalThis.indexedDB) throw new Error("no IndexedDB: give offlineStorage a store");
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(name);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

let opened: Promise<IDBDatabase> | undefined;

/** Resolves once the transaction has committed. After any failure the next call opens the database again. */
async function transact<T>(mode: IDBTransactionMode, act: (table: IDBObjectStore) => IDBRequest): Promise<T> {
  opened ??= open();
  let database: IDBDatabase | undefined;
  const forget = () => {
    database?.close();
    opened = undefined;
  };
  try {
    database = await opened;
    database.onversionchange = database.onclose = forget;
    const transaction = database.transaction(name, mode);
    const request = act(transaction.objectStore(name));
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB aborted a transaction"));
    });
  } catch (error) {
    forget();
    throw error;
  }
}

export const indexedDBStore: Store = {
  getItem: (key) => transact("readonly", (table) => table.get(key)),
  setItem: (key, value) => transact("readwrite", (table) => table.put(value, key)),
  removeItem: (key) => transact("readwrite", (table) => table.delete(key)),
  getAllKeys: () => transact("readonly", (table) => table.getAllKeys()),
};
