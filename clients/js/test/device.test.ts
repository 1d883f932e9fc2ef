// One device through many runs of an application that has two workspaces, each with its own cluster, and one sign-in.

import assert from "node:assert/strict";
import { test } from "node:test";
import { sql } from "../src/index.js";
import { offlineStorage, type Store } from "../src/offline/index.js";
import { expiredMessage, fakeWorld, reset, seeded, tokenOf } from "./fake.js";

const jobs = sql<{ title: string }>`SELECT id, title FROM jobs`;
const workspaces = [
  ["ws://a/north", "ws://b/north"],
  ["ws://a/south", "ws://b/south"],
];

for (const seed of [1, 2, 3]) {
  test(`under random runs, a device shows what this user saved from this cluster, and nothing else: seed ${seed}`, async (t) => {
    const world = fakeWorld(t);
    const random = seeded(seed);
    const disk = new Map<string, string>();
    const store: Store = {
      getItem: (key) => disk.get(key),
      setItem: (key, value) => disk.set(key, value),
      removeItem: (key) => disk.delete(key),
      getAllKeys: () => [...disk.keys()],
    };
    const saved = new Set<string>();
    for (let run = 0; run < 60; run++) {
      const workspace = random(2);
      const user = ["ann", "bob"][random(2)]!;
      const whose = `${user} in ${workspace}`;
      const expired = tokenOf(user, { exp: run });
      const server = ["hangs", "fails", "gives the last"][random(3)];
      const knowsLast = random(3) > 0;
      let fresh: string | undefined;
      const client = world.client({
        url: random(2) ? workspaces[workspace]! : [...workspaces[workspace]!].reverse(),
        lastToken: knowsLast ? expired : null,
        token: () => {
          if (fresh || server === "gives the last") return fresh ?? expired;
          return server === "hangs" ? new Promise(() => {}) : Promise.reject(new Error("503"));
        },
        storage: offlineStorage({ store }),
      });
      const list = client.subscribe(jobs);
      const shown = () => [list.result.state, ...list.result.rows.map(({ title }) => title)];
      const opens = saved.has(whose) && (knowsLast || server === "gives the last");
      let answered = world.sockets.length;
      /** Nodes refuse the expired token, and give the socket on which they have accepted another. */
      const answer = async () => {
        await world.pass(100);
        for (const node of world.sockets.slice(answered)) {
          answered++;
          node.onopen();
          if (node.token === expired) node.refuse("28000", 0, expiredMessage);
          else if (node.token) return node;
        }
        return undefined;
      };
      for (let tenths = random(4) ? 1 : 120; tenths > 0; tenths--) {
        await answer();
        assert.deepEqual(shown(), opens ? ["stale", whose] : ["loading"], `run ${run}`);
      }

      if (random(3)) {
        fresh = tokenOf(user, { exp: 1e10 });
        let node = await answer();
        for (let tenths = 0; !node && tenths < 200; tenths++) node = await answer();
        assert.ok(node, `run ${run}: the client never came back`);
        node.history = BigInt(7 + workspace);
        node.pong();
        node.acceptToken();
        node.step(reset(node.ids.at(-1)!, ["1", whose]));
        assert.deepEqual(shown(), ["live", whose], `run ${run}`);
        saved.add(whose);
        if (random(6) === 0) {
          client.setToken(tokenOf(user, { exp: 2e10 }));
          node.acceptToken();
          node.refuse("53300");
          saved.delete(whose);
        }
      }
      if (random(12) === 0) {
        await client.signOut();
        saved.clear();
      }
      client.close();
      await world.pass(10);
      const stored = [...disk.values()].join().match(/(ann|bob) in \d/g) ?? [];
      assert.deepEqual(new Set(stored), saved, `run ${run}`);
    }
  });
}
