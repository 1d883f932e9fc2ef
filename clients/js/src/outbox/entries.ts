import type { Store } from "../offline/shelf.js";
import type { Refusal } from "../writekey.js";
import { parseArgs } from "./args.js";
import { inTurn, type Notice, type Tabs } from "./tabs.js";
import type { Writer } from "./writer.js";

const format = 1;
const folder = "fanlight-outbox/";

/** A saved write. Each is one value of the store, so no crash and no other tab can leave half of a change. */
export interface Entry {
  readonly id: string;
  /** That of its `Writer`. */
  readonly owner: string;
  readonly order: number;
  readonly key: string;
  readonly name: string;
  readonly args: string;
  readonly madeAt: number;
  /** Where the sender's results stood before its first attempt. Later rows may have the write. */
  readonly sent?: readonly [history: string, position: string] | undefined;
  readonly refusal?: Refusal | undefined;
}

function parse(text: string): Entry | undefined {
  try {
    const entry = JSON.parse(text);
    parseArgs(entry.args);
    entry.sent?.map(BigInt);
    const named = [entry.id, entry.owner, entry.key, entry.name].every((part) => typeof part === "string");
    return entry.format === format && named && Number.isFinite(entry.order) ? entry : undefined;
  } catch {
    return undefined;
  }
}

/** How many writes a store has, of any user. */
export const countAll = async (store: Store): Promise<number> =>
  new Set((await store.getAllKeys()).filter((key) => key.startsWith(folder))).size;

/** One user's saved writes, and this tab's copy of them. Nothing erases one but a receipt or the application. */
export class Entries {
  /** By id. One that is damaged, or of a later format, has no value and is left as it is. */
  readonly byID = new Map<string, Entry | undefined>();
  /** The ids of those that were discarded, until the owner has taken note. */
  readonly discarded = new Set<string>();
  /** Those that another tab may have changed. */
  readonly #doubted = new Set<string>();
  readonly #prefix: string;

  constructor(
    private readonly store: Store,
    private readonly tabs: Tabs,
    readonly user: string,
    private readonly changed: () => void,
  ) {
    this.#prefix = `${folder}${user}/`;
  }

  /** A writer's, in the order of sending. */
  of(writer: Writer): Entry[] {
    const own = [...this.byID.values()].filter((entry): entry is Entry => !!entry && writer.owns(entry.owner));
    return own.sort((a, b) => a.order - b.order || (a.id < b.id ? -1 : 1));
  }

  get nextOrder(): number {
    return [...this.byID.values()].reduce((last, entry) => Math.max(last, entry?.order ?? 0), 0) + 1;
  }

  /** Returns whether the notice is about this user. */
  hear({ place, discarded }: Notice): boolean {
    if (!place.startsWith(this.#prefix)) return false;
    const id = place.slice(this.#prefix.length);
    this.#doubted.add(id);
    if (discarded) this.discarded.add(id);
    return true;
  }

  /** Brings the copy up to date, and makes a change while no other tab does. Only that may call the methods below. */
  edit<T>(change: () => T | Promise<T>): Promise<T> {
    return inTurn(this.store, this.#prefix, async () => {
      try {
        await this.#read();
        return await change();
      } finally {
        this.changed();
      }
    });
  }

  /** Gives an entry as the store has it. A notice of its change may still be on its way. */
  async get(id: string): Promise<Entry | undefined> {
    const text = await this.store.getItem(this.#prefix + id);
    if (text) this.byID.set(id, parse(text));
    else this.byID.delete(id);
    return this.byID.get(id);
  }

  async put(entry: Entry): Promise<void> {
    const text = JSON.stringify({ ...entry, format });
    await this.#announce(entry.id, false, (place) => this.store.setItem(place, text));
    this.byID.set(entry.id, entry);
  }

  async remove(id: string, why: "confirmed" | "discarded"): Promise<void> {
    await this.#announce(id, why === "discarded", (place) => this.store.removeItem(place));
    if (why === "discarded") this.discarded.add(id);
    this.byID.delete(id);
  }

  /** The first notice is for a tab that dies in between, and the second for tabs that have no lock to wait for. */
  async #announce(id: string, discarded: boolean, change: (place: string) => unknown): Promise<void> {
    const notice = { place: this.#prefix + id, discarded };
    this.tabs.tell(notice);
    await change(notice.place);
    this.tabs.tell(notice);
  }

  async #read(): Promise<void> {
    const keys = (await this.store.getAllKeys()).filter((key) => key.startsWith(this.#prefix));
    // A server has no store, and so never listens.
    this.tabs.listen();
    const ids = new Set(keys.map((key) => key.slice(this.#prefix.length)));
    for (const id of this.#doubted) if (!ids.has(id)) this.#doubted.delete(id);
    for (const id of this.byID.keys()) if (!ids.has(id)) this.byID.delete(id);
    const due = [...ids].filter((id) => this.#doubted.delete(id) || !this.byID.get(id));
    const readings = await Promise.allSettled(due.map((id) => this.get(id)));
    for (const [i, reading] of readings.entries()) if (reading.status === "rejected") this.#doubted.add(due[i]!);
    for (const reading of readings) if (reading.status === "rejected") throw reading.reason;
  }
}
