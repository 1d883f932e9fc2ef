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
/** Set while the page is frozen. It still gets messages then, but a transaction would hang, and hold up other tabs' for a minute. */
let thawed: Promise<unknown> | undefined;

function freeze(): void {
  thawed ??= new Promise((resolve) => document.addEventListener("resume", resolve, { once: true })).then(() => {
    thawed = undefined;
  });
}

/** Resolves once the transaction has committed. After any failure the next call opens the database again. */
async function transact<T>(
  mode: IDBTransactionMode,
  act: (table: IDBObjectStore) => IDBRequest,
  options?: IDBTransactionOptions,
): Promise<T> {
  globalThis.document?.addEventListener("freeze", freeze);
  if (thawed) await thawed;
  opened ??= open();
  let database: IDBDatabase | undefined;
  const forget = () => {
    database?.close();
    opened = undefined;
  };
  try {
    database = await opened;
    database.onversionchange = database.onclose = forget;
    const transaction = database.transaction(name, mode, options);
    const request = act(transaction.objectStore(name));
    // A page that is being left would not get to the commit by itself. In Chromium, it would cut a large read short.
    if (mode === "readwrite" && !request.onsuccess) transaction.commit?.();
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB aborted a transaction"));
    });
  } catch (error) {
    forget();
    throw error;
  }
}

/** An era has a copy in `localStorage`, if there is one, where it can be read at once. */
function withCopy<T>(key: string, act: (copies: Storage) => T): T | undefined {
  try {
    return key.endsWith("/era") ? act(localStorage) : undefined;
  } catch {
    return undefined;
  }
}

/** Chromium fetches a value of over 64 KiB from the page after the commit, when the page may be gone. */
const partLength = 30_000;

/** A value starts at its key, and goes on at that key with a space and an offset. */
const partsOf = (key: string) => IDBKeyRange.bound(key, `${key}!`, false, true);

function putParts(table: IDBObjectStore, key: string, value: string): IDBRequest {
  table.delete(partsOf(key));
  for (let at = partLength; at < value.length; at += partLength) {
    table.put(value.slice(at, at + partLength), `${key} ${String(at).padStart(10, "0")}`);
  }
  return table.put(value.slice(0, partLength), key);
}

export const indexedDBStore: Store = {
  peek: (key) => withCopy(key, (copies) => copies.getItem(key)),
  async getItem(key) {
    const value = (await transact<string[]>("readonly", (table) => table.getAll(partsOf(key)))).join("");
    // A copy that differs may be the newer of the two, so it goes and is not replaced.
    withCopy(key, (copies) =>
      value && (copies.getItem(key) ?? value) === value ? copies.setItem(key, value) : copies.removeItem(key),
    );
    return value;
  },
  setItem(key, value) {
    withCopy(key, (copies) => copies.removeItem(key));
    return transact("readwrite", (table) => putParts(table, key, value));
  },
  setItems: (entries) => transact("readwrite", (table) => entries.map((entry) => putParts(table, ...entry)).at(-1)!),
  setIfMissing: (key, value) =>
    transact("readwrite", (table) => {
      const request = table.get(key);
      request.onsuccess = () => request.result ?? table.put(value, key);
      return request;
    }),
  removeItem: (key) => transact("readwrite", (table) => table.delete(partsOf(key))),
  getAllKeys: async () =>
    (await transact<string[]>("readonly", (table) => table.getAllKeys())).map((key) => key.split(" ")[0]!),
};

/** Its changes have reached the disk when they resolve, so they outlast an empty battery. */
export const durableStore: Store = {
  getItem: (key) => indexedDBStore.getItem(key),
  setItem: (key, value) => transact("readwrite", (table) => putParts(table, key, value), { durability: "strict" }),
  removeItem: (key) => transact("readwrite", (table) => table.delete(partsOf(key)), { durability: "strict" }),
  getAllKeys: () => indexedDBStore.getAllKeys(),
};
