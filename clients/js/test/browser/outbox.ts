// A page that takes notes offline. Opening it signs its user in, for every tab's requests.

import { sql } from "../../src/index.js";
import { offlineStorage } from "../../src/offline/index.js";
import { createClient } from "../../src/outbox/index.js";

const given = new URLSearchParams(location.search);
const user = given.get("user")!;
// biome-ignore lint/suspicious/noDocumentCookie: it must be set before the first request
document.cookie = `user=${user}`;

const notes = sql<{ text: string }>`SELECT text FROM notes ORDER BY id`;
/** While it is on, no request gets an answer. */
const weakSignal = { on: false, hung: 0 };
const client = createClient({
  url: given.get("url")!,
  token: given.get("token")!,
  storage: offlineStorage(),
  writeTimeoutMs: 500,
  writes: {
    add: {
      optimistic({ patch }, text: string) {
        patch(notes, (rows) => (rows.some((row) => row.text === text) ? rows : [...rows, { text }]));
      },
      async run(text: string, { key, signal }) {
        if (weakSignal.on) await new Promise(() => weakSignal.hung++);
        return (
          await fetch("/api", { method: "POST", headers: { "Idempotency-Key": key }, body: text, signal })
        ).json();
      },
    },
  },
});

const list = client.subscribe(notes);
const shown = () => list.result.rows.map(({ text }) => text);
const waiting = () => client.outbox.writes.filter(({ refusal }) => !refusal).map(({ args }) => args);
const check = () => {
  for (const text of [...shown(), ...waiting()]) if (!text.startsWith(user)) console.error(`${user} sees ${text}`);
};
list.onChange(check);
client.outbox.onChange(check);
Object.assign(globalThis, { client, list, shown, waiting, weakSignal });
