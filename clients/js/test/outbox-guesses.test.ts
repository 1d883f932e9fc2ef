// What shows is the node's rows with the outbox's writes applied in order, whenever screens open and close.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Subscription } from "../src/index.js";
import type { Write } from "../src/outbox/index.js";
import { seeded } from "./fake.js";
import { notes, office, tokenFor, total } from "./office.js";

type Note = { id: bigint; title: string };

const ann = "ann@acme";
const seeds = Array.from({ length: Number(process.env.SEEDS ?? 6) }, (_, i) => i + 1);

const withNote = (rows: readonly Note[], title: string) => [
  ...rows.filter((row) => row.title !== title),
  { id: 1n, title },
];

/** A function's length says nothing of what it reads. */
const optimistic: Write<string>["optimistic"] = ({ patch, patchAll }, title) => {
  patchAll(notes, (rows, _, params) => (params.length === 0 ? withNote(rows, title) : rows));
  patch(total, (...[, [before]]) => [{ id: before!.id + 1n, title: "" }]);
};

for (const seed of seeds) {
  test(`screens show the rows and then the writes in order, and count each once: seed ${seed}`, async (t) => {
    const world = office(t, seed % 2 === 0);
    const { db } = world;
    const random = seeded(seed * 104_729);
    const jitter = seeded(seed);
    t.mock.method(Math, "random", () => jitter(2 ** 30) / 2 ** 30);
    let link = "down";
    const tried = new Set<string>();
    const run: Write<string>["run"] = (text, attempt) => {
      tried.add(text);
      const answer = link === "down" ? undefined : db.apply(text, attempt);
      if (answer && (link === "up" || text.endsWith("!"))) return answer;
      throw new Error(link);
    };
    const writes = { add: { optimistic, run } };
    const open = () => {
      const tab = world.tab(ann, { writes });
      tab.client.outbox.onChange(() => {});
      /** It has the writes that its total must count: those that the total met before they were sent. */
      const counted = new Set<string>();
      return { ...tab, counted, screens: [] as Subscription<Note>[] };
    };
    const tabs = [open(), open()];
    const stranger = world.tab(ann, { token: tokenFor(ann, { plan: "old" }), writes }).client;
    stranger.disconnect();
    const counts = { exact: 0, refused: 0, adopted: 0 };

    for (let round = 0; round < 150; round++) {
      const tab = tabs[random(2)]!;
      const { client } = tab;
      const event = random(20);
      const text = `${round}${random(4) ? "" : "!"}`;
      const listed = client.outbox.writes;
      if (event < 5) await client.write("add", text);
      else if (event < 6) await stranger.write("add", text);
      else if (event < 8) {
        counts.adopted += client.outbox.held;
        // The writes behind those meet the rows anew.
        if (client.outbox.held) for (const { counted } of tabs) for (const one of tried) counted.delete(one);
        if (!listed.some(({ args }) => db.notesOf(ann).includes(args))) await client.outbox.adopt();
      } else if (event < 13) {
        if (tab.screens[0]) for (const screen of tab.screens.splice(0)) screen.close();
        else tab.screens.push(client.subscribe(notes), client.subscribe(total));
      } else if (event < 14) {
        const last = listed.at(-1 - random(2));
        if (last && !tried.has(last.args)) await client.outbox.discard(last.id);
      } else if (event < 15) {
        tab.kill();
        tabs[tabs.indexOf(tab)] = open();
      } else {
        link = ["down", "loses answers", "up"][random(3)]!;
      }
      const triedBefore = new Set(tried);
      for (const { client } of tabs) client.reconnect();
      await world.pass(150);
      // The check needs a moment at which no write is on its way.
      const was = link;
      link = "down";
      await world.pass(250);
      link = was;

      const real = db.notesOf(ann);
      for (const { client, screens, counted } of tabs) {
        const [list, count] = screens.map(({ result }) => result);
        if (!list || !count || count.state === "loading") continue;
        const waiting = client.outbox.writes.flatMap(({ args, refusal }) => (refusal ? [] : args));
        counts.refused += client.outbox.writes.length - waiting.length;
        const at = `round ${round}: ${real} and ${waiting}`;
        const rows = real.map((title) => ({ id: 1n, title }));
        assert.deepEqual(list.rows, waiting.reduce(withNote, rows), at);
        // A total that first meets a write after it was sent cannot tell whether it has that one.
        const doubtful = waiting.filter((one) => tried.has(one) && !counted.has(one) && !real.includes(one));
        const short = list.rows.length - Number(count.rows[0]!.id);
        assert.ok(short >= 0 && short <= doubtful.length, `${at} count as ${count.rows[0]!.id}`);
        if (doubtful.length === 0 && waiting.length > 0) counts.exact++;
        if (waiting.every((one) => counted.has(one) || !(tried.has(one) || triedBefore.has(one)))) {
          for (const one of waiting) counted.add(one);
        }
      }
    }
    t.diagnostic(JSON.stringify(counts));
    assert.ok(counts.exact > 0 && counts.refused > 0);
  });
}
