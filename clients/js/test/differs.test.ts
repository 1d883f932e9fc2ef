import assert from "node:assert/strict";
import { test } from "node:test";
import { differs } from "../src/differs.js";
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
