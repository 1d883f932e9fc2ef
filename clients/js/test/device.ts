import type { TestContext } from "node:test";
import { type ClientEvent, type ClientOptions, type Subscription, sql } from "../src/index.js";
import { type OfflineOptions, offlineStorage, type Store } from "../src/offline/index.js";
import { fakeWorld, reset, tokenOf } from "./fake.js";

export const ann = tokenOf("ann");
export const jobs = sql<{ title: string }>`SELECT id, title FROM jobs`;
export const notes = sql<{ title: string }>`SELECT id, title FROM notes`;
export const shown = ({ result }: Subscription<{ title: string }>) =>
  [result.state, ...result.rows.map(({ title }) => title)].join(" ");

/** A device on which ann has seen a job and a note, and closed the application. */
export async function device(t: TestContext, options: OfflineOptions = {}) {
  const world = fakeWorld(t);
  const disk = new Map<string, string>();
  const tab = (): Store => ({
    getItem: async (key) => disk.get(key) ?? null,
    setItem: async (key, value) => disk.set(key, value),
    removeItem: async (key) => disk.delete(key),
    getAllKeys: async () => [...disk.keys()],
  });
  const launch = async (token: ClientOptions["token"] = ann, store = tab()) => {
    const client = world.client({ token, storage: offlineStorage({ store, ...options }) });
    const events: ClientEvent[] = [];
    client.onEvent((event) => events.push(event));
    const list = client.subscribe(jobs);
    await world.pass(10);
    return { client, list, events };
  };
  const { client } = await launch();
  client.subscribe(notes);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "boiler"]), reset(node.ids[1]!, ["1", "gate"]));
  client.close();
  await world.pass(10);
  return { ...world, disk, tab, launch, has: (text: string) => [...disk.values()].join().includes(text) };
}
