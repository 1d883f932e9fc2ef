import assert from "node:assert/strict";
import { test } from "node:test";
import { type Page, Pages } from "../src/pages.js";
import { type Compiled, compile } from "../src/query.js";
import type { Views } from "../src/views.js";

test("a list gives up its last pages when very many rows come before them", () => {
  // The list has the numbers from `newest` down to 1, and its pages are answered at once.
  let newest = 100;
  const watched = new Map<() => void, number>();
  const bounds = new Map<string, number[]>();
  const views = {
    compile,
    watch(key: string, { params }: Compiled, _: unknown, changed: () => void) {
      bounds.set(key, params.map(Number));
      watched.set(changed, (watched.get(changed) ?? 0) + 1);
      assert.ok(watched.get(changed)! <= 1000, "the list is past the limit of subscriptions");
      return () => watched.delete(changed);
    },
    reader: (key: string) => () => {
      const [after, through, limit] = bounds.get(key) as [number, number, number];
      const first = Math.min(after - 1, newest);
      return { state: "live", rows: Array.from({ length: Math.min(first - through + 1, limit) }, (_, i) => first - i) };
    },
  };
  const query = ({ after = 1e9, through = 1, limit }: Page<number>) => ({ sql: "q", params: [after, through, limit] });
  const pages = new Pages(views as unknown as Views, query, 25);
  pages.watch(() => {});
  pages.result.loadMore();
  assert.equal(pages.result.rows.length, 50);

  newest += 40_000;
  [...watched.keys()][0]!();
  const { rows, hasMore, loadMore } = pages.result;
  assert.ok(hasMore && rows.length >= 50 && rows.every((row, i) => row === newest - i));
  loadMore();
  assert.equal(pages.result.rows.length, rows.length + 25);
});
