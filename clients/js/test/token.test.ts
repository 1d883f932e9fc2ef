import assert from "node:assert/strict";
import { test } from "node:test";
import { sql } from "../src/index.js";
import { fakeWorld } from "./fake.js";

const query = sql`SELECT id, title FROM jobs`;

test("a token that is set while the old one is being refused is used", async (t) => {
  const world = fakeWorld(t);
  const client = world.client({ token: "expired" });
  const subscription = client.subscribe(query);
  await world.pass(10);
  const first = world.sockets[0]!;
  first.onopen();
  assert.equal(first.token, "expired");
  client.setToken("fresh");
  first.refuse("28000"); // This is the answer to the hello.
  await world.pass(2000);
  assert.equal(subscription.result.state, "loading");
  assert.equal((await world.connect()).token, "fresh");
});

test("a refresh that the expiry of the token before it overtook is tried again, and only once", async (t) => {
  const world = fakeWorld(t);
  const client = world.client({ token: "old" });
  const subscription = client.subscribe(query);
  const first = await world.connect();
  client.setToken("new");
  first.refuse("28000");
  await world.pass(2000);
  const second = world.sockets[1]!;
  second.onopen();
  assert.equal(second.token, "new");
  second.refuse("28000");
  assert.equal(subscription.result.state, "error");
});

test("a token that was asked for before another user's was set is dropped, even if that one is refused", async (t) => {
  const world = fakeWorld(t);
  const answers: ((token: string) => void)[] = [];
  const client = world.client({ token: () => new Promise((resolve) => answers.push(resolve)) });
  client.subscribe(query);
  await world.pass(10);
  answers[0]!("ann");
  const first = await world.connect(1000);
  await world.pass(900);
  const late = answers.splice(1);
  client.setToken("bob");
  first.acceptToken();
  first.refuse("28000");
  for (const answer of late) answer("ann again");
  await world.pass(1000);
  answers.at(-1)!("bob again");
  assert.equal((await world.connect()).token, "bob again");
});

test("a bad token that is taken back before its refusal does not end the client", async (t) => {
  const world = fakeWorld(t);
  const client = world.client({ token: "good" });
  const subscription = client.subscribe(query);
  const first = await world.connect();
  client.setToken("bad");
  client.setToken("good");
  first.refuse("28000");
  await world.pass(2000);
  assert.notEqual(subscription.result.state, "error");
  assert.equal((await world.connect()).token, "good");
});

for (const [name, accepted, graceMs] of [
  ["was never accepted", false, 3000],
  ["was accepted", true, 60_000],
] as const) {
  test(`a token that ${name} ends the client only once it has been given again for ${graceMs} ms`, async (t) => {
    const world = fakeWorld(t);
    const subscription = world.client({ token: () => "cached" }).subscribe(query);
    if (accepted) (await world.connect()).refuse("28000");
    let elapsed = 0;
    for (
      let seen = world.sockets.length;
      subscription.result.state !== "error" && elapsed < 2 * graceMs + 30_000;
      elapsed += 50
    ) {
      await world.pass(50);
      for (const socket of world.sockets.slice(seen)) {
        socket.onopen();
        socket.refuse("28000");
        seen++;
      }
    }
    assert.equal(subscription.result.state, "error");
    assert.ok(elapsed >= graceMs, `it gave up after ${elapsed} ms`);
  });
}
