import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";
import type * as fanlight from "../src/index.js";
import { fakeWorld, reset } from "./fake.js";

function bundle(contents: string): string {
  const { outputFiles } = buildSync({
    stdin: { contents, resolveDir: "." },
    bundle: true,
    minify: true,
    target: "es2022",
    globalName: "fanlight",
    external: ["react"],
    write: false,
  });
  return outputFiles[0]!.text;
}

test("the client and its hook are under 25 kB compressed", (t) => {
  const code = bundle('export * from "@fanlight/client"; export * from "@fanlight/client/react"');
  const compressed = gzipSync(code, { level: 9 }).length;
  t.diagnostic(`${code.length} bytes minified, ${compressed} with gzip`);
  assert.ok(compressed < 24_600);
});

test("only a program that imports offline storage has its code, which is under 7 kB compressed", (t) => {
  const plain = bundle('export * from "@fanlight/client"');
  const offline = bundle('export * from "@fanlight/client"; export * from "@fanlight/client/offline"');
  const added = gzipSync(offline, { level: 9 }).length - gzipSync(plain, { level: 9 }).length;
  t.diagnostic(`${added} bytes more with gzip`);
  assert.ok(added < 6500);
  assert.deepEqual([plain.includes("getAllKeys"), offline.includes("getAllKeys")], [false, true]);
});

test("the outbox adds about 8 kB compressed", (t) => {
  const offline = 'export * from "@fanlight/client"; export * from "@fanlight/client/offline";';
  const outbox = `${offline} export { createClient as withOutbox } from "@fanlight/client/outbox"`;
  const added = gzipSync(bundle(outbox), { level: 9 }).length - gzipSync(bundle(offline), { level: 9 }).length;
  t.diagnostic(`${added} bytes more with gzip`);
  assert.ok(added < 8200);
});

test("it needs no global that React Native lacks", async (t) => {
  const world = fakeWorld(t);
  const globals = { WebSocket: world.WebSocket, TextEncoder, performance, setTimeout, clearTimeout };
  const code = `${bundle('export * from "@fanlight/client"')}; fanlight`;
  const { createClient, sql }: typeof fanlight = runInNewContext(code, globals);
  const client = createClient({ url: "ws://a", token: "token" });
  const jobs = client.subscribe(sql`SELECT id, title FROM jobs WHERE title = ${"größe"}`);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "größe 🌧"]));
  client.disconnect();
  client.reconnect();
  assert.equal((await world.connect()).requests.at(-1), "resume");
  assert.deepEqual({ ...jobs.result.rows[0] }, { id: 1n, title: "größe 🌧" });
  client.close();
});
