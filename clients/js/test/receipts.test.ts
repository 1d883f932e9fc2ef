import assert from "node:assert/strict";
import { test } from "node:test";
import { sql, WriteError } from "../src/index.js";
import { absent, committed, readyFlag, receiptsFlag, unknown } from "../src/records.js";
import { type FakeSocket, fakeWorld, insert, reset, seeded } from "./fake.js";

const jobs = sql<{ id: bigint; title: string }>`SELECT id, title FROM jobs`;

/** One primary, and what nodes have read of it. */
class Primary {
  position = 0;
  /** Where nodes saw each write. */
  readonly seen = new Map<string, number>();
  /** The writes that they have yet to read. */
  readonly unread: string[] = [];
  /** When it stopped, unless it runs on after it was replaced. */
  diedAt: number | undefined;

  /** The `copied` writes are in its history's first copy. Nodes know nothing of any that were `earlier`. */
  constructor(
    readonly history: bigint,
    readonly copied: string[],
    readonly earlier: ReadonlySet<string>,
  ) {}

  get shown(): string[] {
    return [...this.copied, ...this.seen.keys()];
  }

  has(receipt: string): boolean {
    return this.shown.includes(receipt) || this.unread.includes(receipt);
  }
}

for (const seed of [1, 2, 3, 4]) {
  test(`under random failovers, outages and late answers, a wait says only what is so: seed ${seed}`, async (t) => {
    const world = fakeWorld(t);
    const random = seeded(seed);
    const client = world.client();
    const list = client.subscribe(jobs);
    const written = new Set<string>();
    let primary = new Primary(7n, [], new Set());
    let followed = primary;
    let switchAt = 0;
    let node: FakeSocket | undefined;
    /** That of the rows which the client was last sent. */
    let sentHistory = 0n;
    const faults: string[] = [];
    const counts = { done: 0, lost: 0, unknown: 0 };

    const write = () => {
      const receipt = `0/${random(30).toString(16)}.1.${String(written.size).padStart(36, "0")}`;
      written.add(receipt);
      if (random(8) > 0) primary.unread.push(receipt);
      void (async () => {
        let calledOn = followed;
        let provable = false;
        const outcome = await client
          .mutate({
            run: async () => {
              await new Promise((resolve) => setTimeout(resolve, random(3) ? 0 : random(3000)));
              calledOn = followed;
              provable = followed.diedAt === undefined;
              return receipt;
            },
          })
          .then(
            () => "done" as const,
            (error) => (error instanceof WriteError ? error.outcome : assert.fail(error)),
          );
        counts[outcome]++;
        const right = {
          done: list.result.rows.some(({ title }) => title === receipt) && (provable || followed !== calledOn),
          lost: !primary.has(receipt),
          unknown: followed.earlier.has(receipt) || !(node!.standing & receiptsFlag),
        };
        if (!right[outcome]) faults.push(`${receipt} is ${outcome}`);
      })();
    };

    const failOver = () => {
      const survivors = [...primary.shown, ...primary.unread].slice(0, -random(4) || undefined);
      const crashed = random(2) === 0;
      if (crashed) primary.diedAt = performance.now();
      switchAt = performance.now() + random(crashed ? 5000 : 1700);
      primary = new Primary(primary.history + 1n, survivors, new Set(written));
    };

    const serve = () => {
      const latest = world.sockets.at(-1);
      if (latest && latest !== node && !latest.closed) {
        node = latest;
        node.standing = readyFlag | (random(5) ? receiptsFlag : 0);
        node.accept();
      }
      if (!node || node.closed) return;
      assert.ok(node.standing & receiptsFlag || node.inquiries.length === 0);
      node.pong();
      const id = node.ids.at(-1)!;
      const read = followed.diedAt === undefined && random(3) ? followed.unread.shift() : undefined;
      followed.position++;
      if (read) followed.seen.set(read, followed.position);
      // A heartbeat that is still on its way proves nothing yet.
      const provedAt = followed.diedAt ?? (followed.unread.length > 0 ? 1 : performance.now());
      node.lagMs = Math.ceil(performance.now() - provedAt) - (provedAt === 1 ? 1 : 0);
      if (sentHistory !== followed.history) {
        if (sentHistory) node.restore(followed.history);
        node.step(reset(id, ...followed.shown.map((title) => ["1", title])));
        sentHistory = followed.history;
      } else if (read) node.step(insert(id, 0, ["1", read]));
      else node.step();
    };

    const answer = () => {
      while (node && !node.closed && node.inquiries.length > 0 && random(4)) {
        const { id, receipt, history } = node.inquiries.shift()!;
        const position = followed.seen.get(receipt);
        if (history !== followed.history || followed.earlier.has(receipt)) node.find(id, unknown);
        else node.find(id, position ? committed : absent, position);
      }
    };

    for (let tick = 0; tick < 1200; tick++) {
      const calm = tick < 5 || tick >= 1000;
      if (!calm && random(8) === 0) write();
      if (!calm && followed === primary && random(100) === 0) failOver();
      if (!calm && random(80) === 0) node?.onclose();
      if (performance.now() >= switchAt) followed = primary;
      serve();
      await world.pass(10);
      answer();
      await world.pass(10 + random(100));
    }
    t.diagnostic(JSON.stringify(counts));
    assert.deepEqual(faults, []);
    assert.equal(counts.done + counts.lost + counts.unknown, written.size);
    assert.ok(Math.min(...Object.values(counts)) > 0);
  });
}

for (const event of ["a broken connection", "a new history"]) {
  test(`after ${event}, the last request is made again, and counts only with a new heartbeat`, async (t) => {
    const world = fakeWorld(t);
    const client = world.client();
    const outcomes: string[] = [];
    client.waitFor(`0/1.1.${"0".repeat(36)}`).then(
      () => outcomes.push("done"),
      (error) => outcomes.push(error.outcome),
    );
    const connect = async () => {
      await world.pass(500);
      return Object.assign(world.sockets.at(-1)!, { standing: readyFlag | receiptsFlag }).accept();
    };
    let node = await connect();
    for (let second = 0; second < 3; second++) {
      await world.pass(second ? 1000 : 0);
      node.step();
    }
    if (event === "a new history") {
      await world.pass(100);
      node.restore();
      node.lagMs = 50;
      node.step();
      node.find(node.inquiries.at(-1)!.id, absent);
      await world.pass(10);
      node.lagMs = 0;
    } else {
      node.onclose();
      node = await connect();
    }
    node.step();
    node.find(node.inquiries.at(-1)!.id, committed, 1);
    await world.pass(10);
    assert.deepEqual(outcomes, ["done"]);
  });
}

test("the work for many waits at once grows only with their number", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const count = 400;
  let done = 0;
  for (let i = 0; i < count; i++) void client.waitFor(`0/1.1.${String(i).padStart(36, "0")}`).then(() => done++);
  await world.pass(10);
  const node = Object.assign(world.sockets.at(-1)!, { standing: readyFlag | receiptsFlag }).accept();
  node.step();
  await world.pass(20);
  const { freshness } = client.results;
  const covers = freshness.covers.bind(freshness);
  let looks = 0;
  freshness.covers = (moment) => ++looks > 0 && covers(moment);
  for (const { id } of node.inquiries) node.find(id, committed, 1);
  await world.pass(20);
  assert.equal(done, count);
  assert.ok(looks < 100 * count, `${looks} looks`);
});

test("what is neither a receipt nor a position is refused at once", async (t) => {
  const world = fakeWorld(t);
  for (const bad of ["0/1.5", "<html>", undefined, { receipt: "0/1" }]) {
    await assert.rejects(world.client().waitFor(bad as string), /is not a position or a receipt/);
  }
  await world.pass(10);
  assert.equal(world.sockets.length, 0);
});

test("a clock that is put forward during a wait does not make a write lost", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  await world.pass(3000);
  client.subscribe(jobs);
  await world.pass(10);
  const node = Object.assign(world.sockets[0]!, { standing: readyFlag | receiptsFlag }).accept();
  node.step(reset(node.ids[0]!));
  await world.pass(100);
  let outcome = "waiting";
  client.waitFor(`0/1.1.${"0".repeat(36)}`).then(
    () => (outcome = "done"),
    (error) => (outcome = error.outcome),
  );
  world.sleep(5000);
  for (node.lagMs = 100; node.lagMs < 3000; node.lagMs += 100) {
    node.pong();
    node.step();
    for (const { id } of node.inquiries.splice(0)) node.find(id, absent);
    await world.pass(100);
  }
  node.lagMs = 0;
  node.step();
  for (const { id } of node.inquiries.splice(0)) node.find(id, committed, 2);
  await world.pass(10);
  assert.equal(outcome, "done");
});
