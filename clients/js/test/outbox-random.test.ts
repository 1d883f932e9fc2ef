import assert from "node:assert/strict";
import { test } from "node:test";
import { UnsentWritesError } from "../src/outbox/index.js";
import { seeded } from "./fake.js";
import { notes, office, tokenFor } from "./office.js";

const bearers = ["ann@acme", "ann@globex", "bob@acme"];
const seeds = process.env.SEEDS ? Array.from({ length: Number(process.env.SEEDS) }, (_, i) => i + 1) : [1, 2, 3, 4];

for (const seed of seeds) {
  const hasLocks = seed % 4 !== 0;
  test(`under random faults each write commits once, in order, as its own user: seed ${seed}`, async (t) => {
    const world = office(t, hasLocks);
    const { db } = world;
    const random = seeded(seed * 7919);
    const jitter = seeded(seed);
    t.mock.method(Math, "random", () => jitter(2 ** 30) / 2 ** 30);
    const later = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
    const faults: string[] = [];
    const counts = { saved: 0, kills: 0, lost: 0, late: 0, refused: 0 };
    let calm = false;
    let clock = 0;
    /** When each write was called and saved. One whose call failed may or may not be there. */
    const made = new Map<string, { tab: object; called: number; saved?: number }>();
    const running = new Map<AbortSignal, string>();

    world.beforeStore = async () => {
      if (calm) return;
      if (random(6) === 0) await later(random(30));
      if (random(60) === 0) throw new Error("the store failed");
    };
    world.proxy = async (apply, text, { signal }) => {
      const bearer = text.split(" ")[0]!;
      const twin = [...running].some(([other, its]) => !other.aborted && its === bearer);
      if (hasLocks && twin) faults.push(`two tabs send for ${bearer}`);
      running.set(signal, bearer);
      const fault = calm ? 9 : random(12);
      if (fault === 0) throw new Error("refused");
      if (fault === 1) return "<html>Sign in to this Wi-Fi.</html>";
      if (fault === 2) {
        await later(random(8000));
        counts.late++;
      }
      const answer = apply();
      if (fault === 3) throw new Error("the answer was dropped");
      return fault === 4 ? new Promise(() => {}) : answer;
    };

    const open = (bearer = bearers[random(3)]!) => {
      const tab = { ...world.tab(bearer), bearer };
      const list = tab.client.subscribe(notes);
      const check = () => {
        const shown = list.result.rows.map(({ title }) => title);
        const whose = shown[0]?.split(" ")[0];
        // A node may have yet to replace the last token's rows, but no guess may lie over those.
        const real = whose === tab.bearer ? shown : db.notesOf(whose!);
        if (shown.some((text) => !text.startsWith(`${whose} `) || !real.includes(text))) faults.push(`shown: ${shown}`);
        if (tab.waiting().some((text) => !text.startsWith(`${tab.bearer} `))) faults.push(`listed: ${tab.waiting()}`);
      };
      list.onChange(check);
      tab.client.outbox.onChange(check);
      return Object.assign(tab, { list, check });
    };
    const tabs = [open(bearers[0]), open(bearers[0])];

    for (let tick = 0; tick < 1500; tick++) {
      const at = random(2);
      if (tabs[at]!.client.error) tabs[at] = open(); // The other tab has signed its user out.
      const tab = tabs[at]!;
      for (let writes = random(25) ? 0 : 1 + random(3); writes > 0; writes--) {
        const text = `${tab.bearer} ${made.size}${random(10) ? "" : "!"}`;
        const times: { tab: object; called: number; saved?: number } = { tab, called: ++clock };
        made.set(text, times);
        tab.client.write("add", text).then(
          () => (times.saved = ++clock),
          () => {},
        );
      }
      const event = random(400);
      if (event < 5) {
        tab.kill();
        counts.kills++;
        tabs[at] = open(random(2) ? tab.bearer : undefined);
      } else if (event < 10) {
        tab.bearer = random(2) ? tab.bearer : bearers[random(3)]!;
        tab.client.setToken(tokenFor(tab.bearer, { sid: tick }));
      } else if (event < 11) {
        tab.client
          .signOut()
          .catch((error) => error instanceof UnsentWritesError || /store failed/.test(error) || faults.push(error));
        tabs[at] = open();
      } else if (event < 13) tab.client.disconnect();
      else if (event < 25) tab.client.reconnect();
      else if (event < (world.nodesUp ? 27 : 40)) world.nodesUp = !world.nodesUp;
      else if (event >= 392) world.replicates = !world.replicates;
      else if (event >= 380 && !world.replicates) {
        counts.lost += db.failOver();
        world.replicates = true;
      }
      await world.pass(50);
      for (const { check } of tabs) check();
    }

    calm = world.nodesUp = world.replicates = true;
    for (const tab of tabs) tab.kill();
    await world.pass(100);
    for (const bearer of bearers) {
      const { waiting, list } = open(bearer);
      for (
        let second = 0;
        second < 9 || (second < 100 && !waiting().every((text) => text.endsWith("refused")));
        second++
      ) {
        await world.pass(1000);
      }
      const applied = db.notesOf(bearer);
      assert.deepEqual(
        list.result.rows.map(({ title }) => title),
        applied,
      );
      assert.ok(
        applied.every((text) => text.startsWith(`${bearer} `)),
        `as ${bearer}: ${applied}`,
      );
      for (const [text, { tab, called, saved }] of made) {
        if (!text.startsWith(`${bearer} `)) continue;
        const found = [...applied, ...waiting()].filter(
          (one) => one === (text.endsWith("!") ? `${text} refused` : text),
        );
        assert.ok(found.length === 1 || (found.length === 0 && !saved), `${text} is there ${found.length} times`);
        if (saved) counts[text.endsWith("!") ? "refused" : "saved"]++;
        const overtaken = applied.slice(applied.indexOf(text) + 1).find((next) => {
          const its = made.get(next)!;
          return its.tab === tab ? its.called < called : its.saved! < called;
        });
        assert.ok(!applied.includes(text) || !overtaken, `${text} came before ${overtaken}`);
      }
    }
    t.diagnostic(JSON.stringify(counts));
    assert.deepEqual(faults, []);
    assert.ok(counts.saved > 50 && counts.kills > 0 && counts.late > 0);
  });
}
