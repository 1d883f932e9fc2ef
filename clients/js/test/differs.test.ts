import assert from "node:assert/strict";
import { test } from "node:test";
import { Conversions, differs } from "../src/differs.js";
import type { Maker } from "../src/drizzle.js";

function makerOf(make: () => unknown): Maker {
  const shaper = () => make();
  return { shaper, conversions: [[shaper, shaper]], rows: new WeakMap() };
}

const changes = (old: () => unknown, next: () => unknown) => differs([[]], makerOf(next), makerOf(old));

test("a conversion may change from any class to any other", () => {
  const kinds = [
    () => [],
    () => ({}),
    () => Object.create(null),
    () => new Set(),
    () => new Set([1]),
    () => new Map(),
    () => new Date(1),
    () => /1/,
    () => new URL("a:1"),
    () => new Uint8Array([1]),
    () => new Int8Array([1]),
    () => Buffer.from([1]),
  ];
  for (const old of kinds) {
    for (const next of kinds) assert.equal(changes(old, next), old !== next, `${old} and ${next}`);
  }
});

test("a value that cannot be gone through counts as different", () => {
  const lazy = () => ({
    get parsed() {
      throw new Error("not for this row");
    },
  });
  const deep = () => JSON.parse("[".repeat(20_000) + "]".repeat(20_000));
  assert.ok(changes(lazy, lazy));
  assert.ok(changes(deep, deep));
});

test("known bug known-66: a loop of renders that take 5 ms each is not ended", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const opaque = () => makerOf(() => () => {});
  const conversions = new Conversions(opaque());
  for (; now < 5000; now += 5) conversions.consider([[]], opaque());
  assert.doesNotThrow(() => conversions.maker!.shaper([]), "it no longer shows: take it out of the known issues");
});
