import assert from "node:assert/strict";
import { test } from "node:test";
import { claimsOf } from "../src/claims.js";
import { ownerOf } from "../src/owner.js";
import { preload } from "../src/server.js";

test("a proxy's own JSON is no answer, and a preload names its user", async (t) => {
  t.mock.method(globalThis, "fetch", async ({ port }: URL) =>
    port === "1"
      ? Response.json({ position: "0/1", results: [] })
      : Response.json({ code: Number(port), message: "from a proxy" }, { status: Number(port) }),
  );
  const token = `e30.${Buffer.from('{"sub":"zoë"}').toString("base64url")}.e30`;
  const ask = (...ports: number[]) => preload([], { token, url: ports.map((port) => `ws://127.0.0.1:${port}`) });
  assert.deepEqual(await ask(404, 200, 1), { position: "0/1", owner: ownerOf(claimsOf(token)), results: [] });
  await assert.rejects(ask(404), { code: "08001", message: /status 404/ });
});
