import type { Store } from "../offline/shelf.js";
import {
  bodies,
  type Entry,
  type Head,
  keptAtMostMs,
  type Mark,
  marks,
  parseBody,
  parseJSON,
  parts,
  printBody,
  printMark,
  withMark,
} from "./entry.js";
import { inTurn, type Notice, type Tabs } from "./tabs.js";
import type { Writer } from "./writer.js";

/** How often a write is asked for, of a store that gives other values, before it counts as unreadable. */
const readTries = 5;
/** Orders of format 1 count from 1, and later ones from the clock. */
const leastTimedOrder = 1e9;

/** The users of whom a store has writes. */
export const usersIn = async (store: Store): Promise<string[]> => [
  ...new Set((await store.getAllKeys()).filter((key) => key.startsWith(bodies)).map((key) => key.split("/")[1]!)),
];

/** What a tab has read of one write. */
interface Copy {
  readonly text: string;
  /** It is known even if the rest is not. */
  readonly storage: string | undefined;
  body?: Entry | undefined;
  /** The key of the mark that was read. */
  markKey?: string | undefined;
  /** A mark for which the store had no room. */
  unsaved?: Entry | undefined;
}

/**
 * One user's saved writes, and this tab's copy of them. Nothing erases one but a receipt or the application. Tabs take
 * no lock for this, since a browser may freeze its holder.
 */
export class Entries {
  /** By id. One that is damaged, unreadable or of a later format has no value, and is left as it is. */
  readonly byID = new Map<string, Entry | undefined>();
  /** The ids of those that were discarded, until the owner has taken note. */
  readonly discarded = new Set<string>();
  /** The `name` of each storage that has used the store. */
  names: string[] = [];
  readonly #copies = new Map<string, Copy>();
  /** The keys of each write's marks and parts, at the last reading. */
  #keys = new Map<string, string[]>();
  /** Those that another tab may have changed. */
  readonly #doubted = new Set<string>();
  readonly #prefix: string;

  constructor(
    private readonly store: Store,
    private readonly tabs: Tabs,
    private readonly user: string,
    private readonly changed: () => void,
  ) {
    this.#prefix = `${bodies}${user}/`;
  }

  /** All that can be read, in the order of sending. */
  get all(): Entry[] {
    const all = [...this.byID.values()].filter((entry) => !!entry);
    all.sort((a, b) => a.order - b.order || (a.id < b.id ? -1 : 1));
    if (!(all[0] && all[0].order < leastTimedOrder)) return all;
    // A tab of an earlier release counts its writes apart, so only the clock can place them among the others.
    let latest = 0;
    const timed = all.map((entry) => {
      if (entry.order < leastTimedOrder) latest = Math.max(latest, entry.madeAt);
      return { entry, at: entry.order < leastTimedOrder ? latest : entry.order };
    });
    return timed.sort((a, b) => a.at - b.at).map(({ entry }) => entry);
  }

  of(writer: Writer): Entry[] {
    return this.all.filter(({ owner }) => writer.owns(owner));
  }

  storageOf(id: string): string | undefined {
    return (this.byID.get(id) ?? this.#copies.get(id))?.storage;
  }

  /** The clock puts it after those that cannot be read just now. */
  get nextOrder(): number {
    const later = (last: number, entry: Entry | undefined) => Math.max(last, entry?.order ?? 0, entry?.madeAt ?? 0);
    return [...this.byID.values()].reduce(later, Math.max(Date.now(), leastTimedOrder)) + 1;
  }

  /** Returns whether the notice is about this user. */
  hear({ place, discarded }: Notice): boolean {
    if (!place.startsWith(this.#prefix)) return false;
    const id = place.slice(this.#prefix.length);
    this.#doubted.add(id);
    if (discarded) this.discarded.add(id);
    return true;
  }

  /** Brings the copy up to date, and makes a change while no other client of this tab does. Only that may call the methods below. */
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

  /** Gives an entry as the store has it. A notice of its change may still be on its way. It throws if the whole store fails. */
  async get(id: string): Promise<Entry | undefined> {
    for (let left = this.byID.has(id) && !this.byID.get(id) ? 1 : readTries; left > 0; left--) {
      try {
        await this.#load(id);
        return this.byID.get(id);
      } catch {
        this.#doubted.add(id);
        await this.store.getItem(this.#prefix);
      }
    }
    this.byID.set(id, undefined);
    return undefined;
  }

  async add(entry: Entry): Promise<void> {
    const [text, pieces] = printBody(entry);
    const keys = pieces.map((_, i) => this.#partKey(entry, i));
    try {
      for (const [i, key] of keys.entries()) await this.store.setItem(key, pieces[i]!);
      await this.#announce(entry.id, false, () => this.store.setItem(this.#prefix + entry.id, text));
    } catch (error) {
      await this.#sweep(keys);
      throw error;
    }
    this.#copies.set(entry.id, { text, storage: entry.storage, body: entry });
    this.byID.set(entry.id, entry);
  }

  async mark(entry: Entry, change: Partial<Mark>): Promise<void> {
    const { id } = entry;
    const copy = this.#copies.get(id)!;
    const marked = { ...entry, ...change };
    const key = `${marks}${this.user}/${id}/${marked.retries}`;
    await this.#announce(id, false, () => this.store.setItem(key, printMark(copy.body!, marked)));
    this.#keys.set(id, [...new Set(this.#keys.get(id)).add(key)]);
    copy.markKey = key;
    copy.unsaved = undefined;
    this.byID.set(id, marked);
  }

  /** Marks an entry at least for this tab. Only sending makes room in a full store, so that must go on. */
  async markAnyway(entry: Entry, change: Partial<Mark>): Promise<void> {
    await this.mark(entry, change).catch(() => {
      const unsaved = { ...entry, ...change };
      this.#copies.get(entry.id)!.unsaved = unsaved;
      this.byID.set(entry.id, unsaved);
    });
  }

  async remove(id: string, why: "confirmed" | "discarded"): Promise<void> {
    await this.#announce(id, why === "discarded", () => this.store.removeItem(this.#prefix + id));
    if (why === "discarded") this.discarded.add(id);
    this.#forget(id);
    await this.#sweep(this.#keys.get(id) ?? []);
  }

  #forget(id: string): void {
    this.byID.delete(id);
    this.#copies.delete(id);
  }

  /** What stays goes at a later reading. */
  async #sweep(keys: readonly string[]): Promise<void> {
    await Promise.allSettled(keys.map(async (key) => this.store.removeItem(key)));
  }

  /** The first notice is for a tab that dies in between. */
  async #announce(id: string, discarded: boolean, change: () => unknown): Promise<void> {
    const notice = { place: this.#prefix + id, discarded };
    this.tabs.tell({ ...notice, ahead: true });
    await change();
    this.tabs.tell(notice);
  }

  #partKey({ id, madeAt }: Pick<Entry, "id" | "madeAt">, i: number): string {
    return `${parts}${this.user}/${id}/${madeAt}/${i}`;
  }

  #lastMarkKey(id: string): string | undefined {
    const retries = (key: string) => Number(key.split("/")[3]);
    const keys = this.#keys.get(id)?.filter((key) => key.startsWith(marks));
    return keys?.sort((a, b) => retries(b) - retries(a))[0];
  }

  async #load(id: string): Promise<void> {
    const { store } = this;
    this.#doubted.delete(id);
    // A mark goes after its body, so one that is missing here was never there, if the body still is.
    const markKey = this.#lastMarkKey(id);
    const markText = markKey && (await store.getItem(markKey));
    const text = await store.getItem(this.#prefix + id);
    if (!text) return this.#forget(id);
    let copy = this.#copies.get(id);
    if (copy?.text !== text || !copy.body) {
      const head = parseJSON<Head>(text);
      copy = { text, storage: head?.storage };
      this.#copies.set(id, copy);
      const count = Math.min(head?.parts ?? 0, (this.#keys.get(id)?.length ?? 0) + 1);
      const pieces = Array.from({ length: count }, async (_, i) => store.getItem(this.#partKey(head!, i)));
      copy.body = head && parseBody(head, await Promise.all(pieces));
    }
    copy.markKey = markKey;
    const saved = copy.body && withMark(copy.body, markText);
    const stands = saved?.key === copy.unsaved?.key && saved?.owner === copy.unsaved?.owner;
    if (!stands || saved?.refusal || (saved?.confirmed && !copy.unsaved?.refusal)) copy.unsaved = undefined;
    this.byID.set(id, copy.unsaved ?? saved);
  }

  async #read(): Promise<void> {
    const keys = await this.store.getAllKeys();
    // A server has no store, and so never listens.
    this.tabs.listen();
    const ids = new Set<string>();
    this.#keys = new Map();
    this.names = [];
    for (const key of keys) {
      if (key.startsWith(this.#prefix)) ids.add(key.slice(this.#prefix.length));
      if (!key.startsWith("fanlight") || key.startsWith(bodies)) continue;
      const [folder, user, id] = key.split("/") as [string, string, string];
      if (folder === "fanlight" && id === "era") this.names.push(decodeURIComponent(user));
      else if (user === this.user && !this.#keys.get(id)?.push(key)) this.#keys.set(id, [key]);
    }
    for (const id of this.#doubted) if (!ids.has(id)) this.#doubted.delete(id);
    for (const id of this.byID.keys()) if (!ids.has(id)) this.#forget(id);
    const isKnown = (id: string) =>
      this.byID.get(id) && !this.#doubted.has(id) && this.#copies.get(id)!.markKey === this.#lastMarkKey(id);
    const readings = await Promise.allSettled([...ids].filter((id) => !isKnown(id)).map((id) => this.get(id)));
    for (const reading of readings) if (reading.status === "rejected") throw reading.reason;

    // Another tab may be about to save the body of recent parts.
    const isLeft = (key: string) => key.startsWith(marks) || Date.now() - Number(key.split("/")[3]) > keptAtMostMs;
    await this.#sweep([...this.#keys].flatMap(([id, its]) => (ids.has(id) ? [] : its.filter(isLeft))));
    for (const { unsaved } of [...this.#copies.values()]) if (unsaved?.refusal) await this.markAnyway(unsaved, {});
  }
}
