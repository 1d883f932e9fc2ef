import assert from "node:assert/strict";
import { test } from "node:test";
import { FanlightError } from "../src/errors.js";
import { type Page, Pages } from "../src/pages.js";
import { type Compiled, compile } from "../src/query.js";
import type { Views } from "../src/views.js";

/** A list of numbers whose pages are answered at once. `changed` tells it that they may be others. */
function listOf(size: number, answer: (page: Page<number>) => number[] | Error) {
  const watched = new Map<() => void, number>();
  const asked = new Map<string, Page<number>>();
  const views = {
    compile,
    watch(key: string, { params }: Compiled, _: unknown, changed: () => void) {
      asked.set(key, JSON.parse(params[0]!));
      watched.set(changed, (watched.get(changed) ?? 0) + 1);
      assert.ok(watched.get(changed)! <= 1000, "the list is past the limit of subscriptions");
      return () => watched.delete(changed);
    },
    reader: (key: string) => () => {
      const rows = answer(asked.get(key)!);
      return rows instanceof Error ? { state: "error", rows: [], error: rows } : { state: "live", rows };
    },
  };
  const pages = new Pages(views as unknown as Views, (page) => ({ sql: "q", params: [page] }), size);
  const hide = pages.watch(() => {});
  return { pages, hide, changed: () => [...watched.keys()][0]!() };
}

const pageOf = (order: number[], { after, through, limit }: Page<number>) =>
  order.slice(order.indexOf(after!) + 1, through && order.indexOf(through) + 1).slice(0, limit);

test("a list gives up its last pages when very many rows come before them", () => {
  let newest = 100;
  const { pages, changed } = listOf(25, ({ after = 1e9, through = 1, limit }) => {
    const first = Math.min(after - 1, newest);
    return Array.from({ length: Math.min(first - through + 1, limit) }, (_, i) => first - i);
  });
  pages.result.loadMore();
  assert.equal(pages.result.rows.length, 50);

  newest += 40_000;
  changed();
  const { rows, hasMore, loadMore } = pages.result;
  assert.ok(hasMore && rows.length >= 50 && rows.every((row, i) => row === newest - i));
  loadMore();
  assert.equal(pages.result.rows.length, rows.length + 25);
});

test("a list repeats no row when a migration changes its order", () => {
  let order = [1, 2, 3, 4, 5, 6, 7, 8, 9];
  const { pages, changed } = listOf(2, (page) => pageOf(order, page));
  for (let i = 0; i < 3; i++) pages.result.loadMore();
  order = [1, 6, 3, 2, 5, 4, 7, 8, 9];
  assert.deepEqual(pages.result.rows, order.slice(0, 6));
  changed();
  for (let i = 0; i < 3; i++) pages.result.loadMore();
  assert.deepEqual([pages.result.rows, pages.result.hasMore], [order, false]);
});

const invalid = new FanlightError("22P02", "invalid input");

for (const when of ["on show", "hidden", "loading more"]) {
  test(`a list starts again if a cut stops being a value while it is ${when}`, () => {
    let renamed = 0;
    const { pages, changed, hide } = listOf(2, (page) =>
      [page.after, page.through].includes(renamed) ? invalid : pageOf([1, 2, 3, 4, 5, 6, 7], page),
    );
    pages.result.loadMore();
    if (when === "hidden") hide();
    renamed = when === "loading more" ? 4 : 2;
    if (when === "hidden") pages.watch(() => {});
    else if (when === "on show") changed();
    else pages.result.loadMore();
    assert.deepEqual([pages.result.state, pages.result.rows], ["live", [1, 2]]);
  });
}

test("a list shows the error of a new page, and that of cuts which never work", () => {
  const late = listOf(2, (page) => (page.after === 2 ? invalid : pageOf([1, 2, 3], page))).pages;
  late.result.loadMore();
  assert.equal(late.result.error, invalid);
  const never = listOf(2, (page) => (page.after || page.through ? invalid : [1, 2, 3])).pages;
  never.result.loadMore();
  never.result.loadMore();
  assert.equal(never.result.error, invalid);
});
