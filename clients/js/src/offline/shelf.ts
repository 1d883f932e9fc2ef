import type { Cell } from "../bytes.js";
import { crc32 } from "../hash.js";
import type { Column, Place } from "../records.js";
import type { Statement } from "../requests.js";

/** Texts by key, as React Native's `AsyncStorage` has them. Each method may return a promise. */
export interface Store {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
  removeItem(key: string): unknown;
  getAllKeys(): readonly string[] | Promise<readonly string[]>;
}

export interface SavedResult extends Statement {
  cursor: Uint8Array;
  columns: readonly Column[];
  rows: Cell[][];
}

/** Results that are all right at one place. */
export interface Snapshot {
  place: Place;
  results: SavedResult[];
}

const format = 1;
/** How many security contexts keep their rows. Those saved longest ago go. */
const maxOwners = 4;

/** The last work that each store was given. A sign-out must come after the saves before it, and before the next load. */
const queues = new WeakMap<Store, Promise<unknown>>();

const checksum = (text: string) => crc32(new TextEncoder().encode(text));
const printPlace = (place: Place) => [`${place.history}`, `${place.position}`, place.commitMicros];
const parsePlace = ([history, position, commitMicros]: [string, string, number]): Place => ({
  history: BigInt(history),
  position: BigInt(position),
  commitMicros,
});

/**
 * One client's way to a store, which has three kinds of entry:
 *
 * - `rows/OWNER` is a whole snapshot behind its checksum. It is one entry, so no crash or other tab can leave two positions.
 * - `place/OWNER` says when that was last saved, and a later place at which the snapshot with that checksum still held.
 * - `era` changes when all is erased. Snapshots of another era do not count, and a shelf of another writes no more.
 */
export class Shelf {
  readonly #prefix: string;
  #era: string | undefined;
  /** That of the last snapshot that was loaded or saved. */
  #checksum: number | undefined;

  constructor(
    private readonly store: Store,
    name: string,
  ) {
    this.#prefix = `fanlight/${encodeURIComponent(name)}/`;
  }

  /** Notes the era, so that a sign-out counts even before the client knows its user. A load reports a store that fails. */
  open(): void {
    this.#inTurn(() => this.#inEra()).catch(() => {});
  }

  /** What is damaged, or of another format, counts as nothing. */
  load(owner: string): Promise<Snapshot | undefined> {
    return this.#inTurn(async () => {
      if (!(await this.#inEra())) return undefined;
      const [entry, later] = await Promise.all([this.#get(`rows/${owner}`), this.#getPlace(owner)]);
      const text = entry.slice(entry.indexOf(" ") + 1);
      if (!text || Number.parseInt(entry, 10) !== checksum(text)) return undefined;
      const saved = JSON.parse(text);
      if (saved.format !== format || saved.era !== this.#era) return undefined;
      this.#checksum = Number.parseInt(entry, 10);
      return {
        place: parsePlace(later?.checksum === this.#checksum ? later.place : saved.place),
        results: saved.results.map((result: SavedResult) => ({ ...result, cursor: Uint8Array.from(result.cursor) })),
      };
    });
  }

  /** It reads the snapshot before it returns. If that cannot be saved the earlier one goes, since it may hold revoked rows. */
  save(owner: string, { place, results }: Snapshot): Promise<void> {
    const plain = results.map((result) => ({ ...result, cursor: [...result.cursor] }));
    const fields = `"format":${format},"place":${JSON.stringify(printPlace(place))},"results":${JSON.stringify(plain)}`;
    return this.#write(owner, async () => {
      const text = `{"era":${JSON.stringify(this.#era)},${fields}}`;
      this.#checksum = checksum(text);
      await this.store.setItem(`${this.#prefix}rows/${owner}`, `${this.#checksum} ${text}`);
      await this.#setPlace(owner, place);
      await this.#evict(owner);
    });
  }

  /** Says that the last snapshot still holds at a later place. */
  advance(owner: string, place: Place): Promise<void> {
    return this.#write(owner, () => this.#setPlace(owner, place));
  }

  erase(owner: string): Promise<void> {
    return this.#inTurn(() => this.#erase(owner));
  }

  clear(): Promise<void> {
    return this.#inTurn(async () => {
      const newEra = () => this.store.setItem(`${this.#prefix}era`, `${Date.now()}${Math.random()}`);
      const eraseAll = async () => {
        for (const owner of await this.#owners()) await this.#erase(owner);
      };
      // The first makes room in a full store. The second removes what another tab wrote meanwhile.
      await eraseAll();
      await newEra();
      await eraseAll();
    });
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const done = (queues.get(this.store) ?? Promise.resolve()).then(work, work);
    queues.set(this.store, done);
    return done;
  }

  #write(owner: string, write: () => Promise<unknown>): Promise<void> {
    return this.#inTurn(async () => {
      if (!(await this.#inEra())) return;
      let stands = false;
      try {
        await write();
        stands = await this.#inEra();
      } finally {
        if (!stands) await this.#erase(owner);
      }
    });
  }

  async #inEra(): Promise<boolean> {
    const era = await this.#get("era");
    this.#era ??= era;
    return era === this.#era;
  }

  async #get(key: string): Promise<string> {
    return (await this.store.getItem(this.#prefix + key)) ?? "";
  }

  async #getPlace(
    owner: string,
  ): Promise<{ at: number; checksum: number; place: [string, string, number] } | undefined> {
    const text = await this.#get(`place/${owner}`);
    try {
      return JSON.parse(text);
    } catch {
      return undefined;
    }
  }

  async #setPlace(owner: string, place: Place): Promise<void> {
    const entry = { at: Date.now(), checksum: this.#checksum, place: printPlace(place) };
    await this.store.setItem(`${this.#prefix}place/${owner}`, JSON.stringify(entry));
  }

  async #erase(owner: string): Promise<void> {
    for (const kind of ["rows", "place"]) await this.store.removeItem(`${this.#prefix}${kind}/${owner}`);
  }

  async #owners(): Promise<Set<string>> {
    const keys = (await this.store.getAllKeys()).filter((key) => key.startsWith(this.#prefix));
    return new Set(keys.flatMap((key) => key.split("/")[3] ?? []));
  }

  async #evict(spared: string): Promise<void> {
    const others = [...(await this.#owners())].filter((owner) => owner !== spared);
    if (others.length < maxOwners) return;
    const dated = await Promise.all(
      others.map(async (owner) => ({ owner, at: (await this.#getPlace(owner))?.at ?? 0 })),
    );
    for (const { owner } of dated.sort((a, b) => b.at - a.at).slice(maxOwners - 1)) await this.#erase(owner);
  }
}
