// The bindings where there is no window: in a server's render, and in a program that only uses their stores.

import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { compile } from "svelte/compiler";
import { render } from "svelte/server";
import { createSSRApp, effectScope } from "vue";
import { renderToString } from "vue/server-renderer";
import { sql } from "../src/index.js";
import { liveQuery } from "../src/svelte.js";
import { fakeClient } from "../src/testing/index.js";
import { fanlight, useLiveQuery } from "../src/vue.js";

await import("svelte"); // The binding has it too then.

const jobs = sql`SELECT 1`;

for (const rendered of [true, false]) {
  test(`a store of Vue that is made outside a component connects unless its app is rendered: ${rendered}`, async (t) => {
    const client = fakeClient();
    t.after(() => client.close());
    const app = createSSRApp({ render: () => store.state.value }).use(fanlight, client);
    const store: { state: { value: string } } = app.runWithContext(
      () => effectScope(true).run(() => useLiveQuery(jobs))!,
    );
    await sleep(1);
    assert.equal(rendered ? await renderToString(app) : store.state.value, "loading");
    await sleep(1);
    assert.equal(client.connection.running, !rendered);
  });
}

test("known bug link-vue-store-connects-on-server: a store that is read before the render connects", async (t) => {
  const client = fakeClient();
  t.after(() => client.close());
  const app = createSSRApp({ render: () => store.state.value }).use(fanlight, client);
  const store: { state: { value: string } } = app.runWithContext(() => useLiveQuery(jobs));
  assert.equal(store.state.value, "loading");
  await sleep(1);
  await renderToString(app);
  assert.equal(client.connection.running, true);
});

for (const [name, source] of [
  ["its own", "const jobs = $derived(make());</script>{#if await wait()}{$jobs.state}{/if}"],
  ["a shared", "await wait();</script>{$shared.state}"],
]) {
  test(`a render of Svelte that awaits opens no connection for ${name} store`, async (t) => {
    const client = fakeClient();
    const file = new URL(`${process.pid}-${name!.length}.svelte.js`, import.meta.url);
    t.after(() => client.close());
    t.after(() => rmSync(file));
    const component = `<script>let { make, shared, wait } = $props(); ${source}`;
    writeFileSync(file, compile(component, { generate: "server", experimental: { async: true } }).js.code);
    const make = () => liveQuery(client, jobs);
    const props = { make, shared: make(), wait: () => sleep(1, true) };
    assert.match((await render((await import(file.href)).default, { props })).body, /loading/);
    await sleep(1);
    assert.equal(client.connection.running, false);
    t.after(props.shared.subscribe(() => {}));
    await sleep(1);
    assert.equal(client.connection.running, true);
  });
}
