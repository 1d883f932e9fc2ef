import assert from "node:assert/strict";
import { test } from "node:test";
import { hashResult } from "../src/hash.js";
import { sql } from "../src/index.js";
import type { Edit } from "../src/records.js";
import { HeldRows } from "../src/rows.js";
import { fakeWorld, insert, move, reset } from "./fake.js";

const query = sql<{ id: bigint; title: string | null }>`SELECT id, title FROM jobs`;

test("the hash is that of the protocol's example", () => {
  const columns = [
    { name: "id", type: "bigint" },
    { name: "title", type: "text" },
  ];
  assert.equal(hashResult(columns, [["1", null]]), 0xa8778936);
});

test("a result never changes, and unchanged rows keep their identity", async (t) => {
  const world = fakeWorld(t);
  const jobs = world.client().subscribe(query);
  const node = await world.connect();
  const id = node.ids[0]!;
  node.step(reset(id, ["9007199254740993", "a"], ["2", null], ["2", null]));
  const first = jobs.result;
  const [a, b, c] = first.rows;
  const expected = [
    { id: 9007199254740993n, title: "a" },
    { id: 2n, title: null },
    { id: 2n, title: null },
  ];
  assert.deepEqual(first.rows, expected);

  node.step();
  assert.equal(jobs.result, first, "progress is no change");

  node.step(move(id, 0, 2));
  node.step(move(id, 1, 1, "c"));
  const places = () => jobs.result.rows.map((row) => [a, b, c].indexOf(row));
  assert.deepEqual(places(), [1, -1, 0]);
  assert.deepEqual(jobs.result.rows[1], { id: 2n, title: "c" });

  node.step(reset(id, ["2", null], ["2", null], ["9007199254740993", "a"]));
  assert.deepEqual(places(), [1, -1, 0], "a reset keeps the rows that it can, each once");
  assert.deepEqual(first.rows, expected);
});

test("a listener sees all of a step, and its exception stops nothing", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const [open, done] = [client.subscribe(query), client.subscribe(query)];
  const node = await world.connect();
  const seen: number[][] = [];
  open.onChange(() => seen.push([open.result.rows.length, done.result.rows.length]));
  open.onChange(() => assert.fail("the application's bug"));
  done.onChange(({ rows }) => seen.push([rows.length]));
  node.step(...node.ids.map((id) => reset(id, ["1", "a"])));
  assert.deepEqual(seen, [[1, 1], [1]]);
  assert.equal(node.closed, false);
  await assert.rejects(world.pass(10), /the application's bug/);
});

test("a parser that throws ends only its own subscription", async (t) => {
  const world = fakeWorld(t);
  const client = world.client({ parsers: { text: JSON.parse }, columnKey: (name) => name.toUpperCase() });
  const [bad, good] = [client.subscribe(query), client.subscribe(query)];
  const node = await world.connect();
  const [badID, goodID] = node.ids as [number, number];
  node.step(reset(badID), reset(goodID));
  node.step(insert(badID, 0, ["1", "{"]), insert(goodID, 0, ["1", "[]"]));
  await assert.rejects(bad.ready(), SyntaxError);
  assert.deepEqual(good.result.rows, [{ ID: 1n, TITLE: [] }]);
  assert.equal(node.requests.at(-1), "unsubscribe");
});

test("no column is lost to its name", async (t) => {
  const world = fakeWorld(t);
  const odd = world.client({ columnKey: (name) => (name === "id" ? "__proto__" : name) }).subscribe(query);
  let node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  assert.deepEqual(Object.entries(odd.result.rows[0]!)[0], ["__proto__", 1n]);

  const twice = world.client({ columnKey: () => "id" }).subscribe(query);
  node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  await assert.rejects(twice.ready(), /two columns are named "id"/);
});

test("an application that sorts its rows in place spoils no later result", async (t) => {
  const world = fakeWorld(t);
  const jobs = world.client().subscribe(query);
  const node = await world.connect();
  const id = node.ids[0]!;
  node.step(reset(id, ["2", "b"], ["1", "a"]));
  (jobs.result.rows as unknown[]).reverse();
  node.step(move(id, 0, 0, "B"));
  assert.deepEqual(
    jobs.result.rows.map((job) => job.title),
    ["B", "a"],
  );
});

test("few edits and many give what a plain list does, and tell of each row", () => {
  let state = 1;
  const random = (below: number) => {
    state = (state * 48271) % 2147483647;
    return state % below;
  };
  const empty = { id: 1, reason: "initial", cursor: new Uint8Array(), columns: [{ name: "n", type: "text" }] };
  const held = new HeldRows({ kind: "reset", ...empty, rows: [] }, ([text]) => text, undefined);
  const want: string[] = [];
  const told = new Set<unknown>();
  for (let step = 0; step < 100; step++) {
    const edits = Array.from({ length: random(60) }, (_, i): Edit => {
      const [choice, text] = [want.length > 0 ? random(6) : 0, `${step}.${i}`];
      if (choice < 2) {
        const to = random(want.length + 1);
        want.splice(to, 0, text);
        return { kind: "insert", to, cells: [text] };
      }
      const from = random(want.length);
      const [old] = want.splice(from, 1);
      if (choice === 2) return { kind: "remove", from };
      const to = choice === 3 ? from : random(want.length + 1);
      want.splice(to, 0, choice === 5 ? old! : text);
      return { kind: "change", from, to, cells: choice === 5 ? [] : [[0, text]] };
    });
    held.apply(edits, (out, [text], row) => {
      assert.equal(text, row);
      assert.ok(out ? told.delete(row) : told.add(row));
    });
    assert.deepEqual([held.share(), held.cells.flat(), told], [want, want, new Set(want)]);
  }
});
