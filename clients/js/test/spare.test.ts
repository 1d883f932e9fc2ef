import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { crc32 } from "../src/hash.js";
import { type ClientOptions, sql } from "../src/index.js";
import { fakeWorld } from "./fake.js";

const nameOf = (host: string) => crc32(new TextEncoder().encode(`${host}:80`));

/** A client at a, whose offers point to b. It has had the time to ask for a spare. */
async function trio(t: TestContext, grants: boolean, options: Partial<ClientOptions> = {}) {
  const world = fakeWorld(t);
  const client = world.client({ url: ["ws://a", "ws://b", "ws://c"], ...options });
  client.subscribe(sql`SELECT id, title FROM jobs`);
  const own = await world.connect();
  own.offer(nameOf("a"), nameOf("b"), false);
  const idle = async (seconds: number) => {
    for (let i = 0; i < seconds; i++) {
      await world.pass(1000);
      if (own.requests.splice(0).includes("ping")) own.pong();
      own.step();
      if (own.requests.includes("spare")) own.offer(nameOf("a"), nameOf("b"), grants);
    }
  };
  own.requests.length = 0;
  await idle(4);
  const spare = world.sockets[1]!;
  spare?.onopen();
  spare?.pong();
  return { world, client, own, spare, idle };
}

test("a broken socket is replaced by the spare, once all of its pongs have come", async (t) => {
  const { world, own, spare, idle } = await trio(t, true);
  await idle(21);
  assert.deepEqual([spare.url, spare.requests], ["ws://b", ["watch", "ping"]]);
  own.onclose();
  spare.pong();
  assert.deepEqual(spare.requests, ["watch", "ping", "ping"]);
  spare.pong();
  assert.ok(spare.requests.includes("hello"));
  await world.pass(1000);
  assert.equal(world.sockets.length, 2);
});

test("a warning ends only a node that does not answer", async (t) => {
  const { world, own, spare } = await trio(t, true);
  spare.warn();
  await world.pass(90);
  own.standing |= 64; // It is busy, which does not put off the next warning.
  own.pong();
  await world.pass(500);
  assert.equal(own.closed, false);
  spare.warn();
  await world.pass(110);
  spare.pong();
  assert.deepEqual([own.closed, spare.requests.includes("hello")], [true, true]);
});

for (const [name, grants, options, standing, withinMs] of [
  ["no room for a spare", false, {}, 1, 2000],
  ["no wish for a spare", true, { spare: false }, 1, 2000],
  ["no spare and a busy node", false, {}, 65, 2600],
] as const) {
  test(`with ${name}, a silent node's peer is asked`, async (t) => {
    const { world, own } = await trio(t, grants, options);
    own.standing = standing;
    own.pong();
    await world.pass(1500);
    assert.equal(world.sockets.length, 1);
    await world.pass(withinMs - 1500);
    const peer = world.sockets[1]!;
    peer.onopen();
    peer.warn();
    peer.pong();
    await world.pass(100);
    peer.pong();
    assert.deepEqual([own.closed, peer.url, peer.requests.includes("hello")], [true, "ws://b", true]);
  });
}

test("another peer is asked if the offer's has gone", async (t) => {
  const { world } = await trio(t, false);
  await world.pass(2000);
  world.sockets[1]!.onclose();
  await world.pass(100);
  assert.equal(world.sockets[2]?.url, "ws://c");
});

test("a spare that was lost too holds nothing up for long", async (t) => {
  const { world, own, spare } = await trio(t, true);
  own.onclose();
  await world.pass(620);
  assert.deepEqual([world.sockets[2]?.accept().url, spare.closed], ["ws://c", true]);
});

test("a client that closes leaves no spare", async (t) => {
  const { client, spare } = await trio(t, true);
  client.close();
  assert.equal(spare.closed, true);
});

test("a spare that was lost does not bar its node while all others fail", async (t) => {
  const { world, own, spare } = await trio(t, true, { url: ["ws://a", "ws://b"] });
  own.onclose();
  for (let ms = 0; ms < 6000; ms += 10) {
    await world.pass(10);
    for (const socket of world.sockets) if (socket.url === "ws://a" && !socket.closed) socket.onclose();
  }
  assert.deepEqual([spare.closed, world.sockets.some(({ url, closed }) => url === "ws://b" && !closed)], [true, true]);
});

test("an attempt that hangs does not bar its node while all others fail", async (t) => {
  const world = fakeWorld(t);
  world.client({ url: ["ws://b", "ws://a"] }).subscribe(sql`SELECT 1`);
  for (let ms = 0; ms < 42_000; ms += 100) {
    await world.pass(100);
    for (const socket of world.sockets) if (socket.url === "ws://a" && !socket.closed) socket.onclose();
  }
  assert.ok(world.sockets.filter(({ url }) => url === "ws://b").length > 1);
});

for (const url of [["ws://a"], ["ws://a/one", "ws://a/two"]]) {
  test(`in a browser, a second opinion that does not open makes way for the next attempt: ${url}`, async (t) => {
    Object.assign(globalThis, { isSecureContext: true });
    t.after(() => Reflect.deleteProperty(globalThis, "isSecureContext"));
    const world = fakeWorld(t);
    world.client({ url, spare: false }).subscribe(sql`SELECT 1`);
    const own = await world.connect();
    own.step();
    own.offer(nameOf("inner"), nameOf("peer"), false);
    await world.pass(3300);
    assert.deepEqual(
      world.sockets.map(({ closed }) => closed),
      [true, true, false],
    );
  });
}
