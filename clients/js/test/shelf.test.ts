import assert from "node:assert/strict";
import { test } from "node:test";
import { claimsOf } from "../src/claims.js";
import { Shelf, type Store } from "../src/offline/shelf.js";
import { tokenOf } from "./fake.js";

const claims = claimsOf(tokenOf("ann"));

/** A tab whose writes to `shared` wait, once it has begun to save, until each is called. */
async function savingTab(shared: Map<string, string>, position: bigint): Promise<(() => void)[]> {
  let held: (() => void)[] | undefined;
  const setItems: Store["setItems"] = (entries) =>
    new Promise<void>((resolve) => {
      const write = () => {
        for (const entry of entries) shared.set(...entry);
        resolve();
      };
      if (held) held.push(write);
      else write();
    });
  const shelf = new Shelf({ ...storeOf(shared), setItem: (...entry) => setItems([entry]), setItems }, "");
  await shelf.load(claims);
  held = [];
  const place = { history: 1n, position, commitMicros: 0 };
  void shelf.save({ claims, place, results: [] }, place, true);
  return held;
}

const storeOf = (shared: Map<string, string>): Store => ({
  peek: (key) => shared.get(key),
  getItem: (key) => shared.get(key),
  setItem: (key, value) => shared.set(key, value),
  removeItem: (key) => shared.delete(key),
  getAllKeys: () => [...shared.keys()],
});

test("tabs that save together leave a snapshot, in whatever order their writes land", async () => {
  for (const order of ["0011", "0101", "0110", "1001", "1010", "1100"]) {
    const shared = new Map<string, string>();
    const tabs = [await savingTab(shared, 1n), await savingTab(shared, 2n)];
    for (const tab of order) tabs[Number(tab)]!.shift()!();
    const snapshot = await new Shelf(storeOf(shared), "").load(claims);
    assert.equal(snapshot?.place.position, BigInt(order[3]!) + 1n, order);
  }
});
