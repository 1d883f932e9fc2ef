import type { Claims } from "../claims.js";
import { crc32 } from "../hash.js";
import { mayShow } from "../origin.js";
import { digest, ownerOf, userOf } from "../owner.js";
import type { Place } from "../records.js";
import type { Statement } from "../requests.js";
import { anybody, eraAfter, follows, nobody, whoLeft } from "./era.js";
import { announce, listen, type Notice } from "./notices.js";
import { type Difference, differences, printResult, readResults, type SavedResult, type Snapshot } from "./snapshot.js";

type Entry = [key: string, value: string];

/** Texts by key, as React Native's `AsyncStorage` has them. Each method may return a promise. */
export interface Store {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
  removeItem(key: string): unknown;
  getAllKeys(): readonly string[] | Promise<readonly string[]>;
  /** @internal Gives an era at once, or `undefined` if it never can. A page that is being left has no time for a read. */
  peek?(key: string): string | null | undefined;
  /** @internal Looks and writes in one step, so that tabs which open an empty store together agree. */
  setIfMissing?(key: string, value: string): unknown;
  /** @internal Writes in one step, so that no other tab's write comes between. */
  setItems?(entries: Entry[]): unknown;
}

/** A query that `client.keep` holds until a time, in milliseconds since 1970. */
export interface Pin extends Statement {
  until: number;
}

const format = 1;
/** How many security contexts keep their rows. Those saved longest ago go. */
const maxOwners = 4;
/** How long a user's rows stay under claims that are no longer used. Nothing would take a revoked row out of them. */
const maxUnusedMs = 86_400_000;

/** The last work that each store has yet to finish. A sign-out must come after the saves before it, and before the next load. */
const queues = new WeakMap<Store, Promise<unknown>>();

type PrintedPlace = [history: string, position: string, commitMicros: number];

interface PlaceEntry {
  at: number;
  /** Both name the user, but `user` only within the shelf's cluster. */
  user?: string;
  person?: string;
  /** A hash of each of the client's URLs, unless the shelf has a name. */
  urls?: string[];
  checksum: number;
  place: PrintedPlace;
  since?: PrintedPlace;
  /** The results, as they differ from the snapshot with an earlier checksum. */
  ahead?: { of: number | undefined; results: Difference[] } | undefined;
}

const checksum = (text: string) => crc32(new TextEncoder().encode(text));
const printPlace = (place: Place) => [`${place.history}`, `${place.position}`, place.commitMicros];
const parsePlace = ([history, position, commitMicros]: PrintedPlace): Place => ({
  history: BigInt(history),
  position: BigInt(position),
  commitMicros,
});

function parse<T>(text: string | null | undefined): T | undefined {
  try {
    return JSON.parse(text ?? "");
  } catch {
    return undefined;
  }
}

/** The histories of one database share their high bits. */
const lineOf = (history: bigint) => history >> 33n || history;

const isAsLate = (claims: Claims, place: Place, other: Place) =>
  mayShow({ ...place, claims }, claims, { ...other, claims });

/**
 * One client's way to a store, which has four kinds of entry:
 *
 * - `rows/OWNER` is a whole snapshot behind its checksum. It is one entry, so no crash or other tab can leave two positions.
 * - `place/OWNER` says when and by which user that was last saved, and a later place at which the snapshot with that checksum still held.
 *   Any snapshot from before its `since` is outdated, unless the entry has the differences from that one.
 * - `pin/OWNER/QUERY` is a pin. It is apart from the rows, which may not have come yet, and which any tab replaces.
 * - `era` changes when all is erased. Snapshots of another era do not count, and a shelf of another writes no more.
 *   It is never empty, so a store that the browser has wiped is of no shelf's era.
 *
 * An owner is a hash of the `cluster` and the claims. So clusters share an era, and one sign-out erases the rows of all.
 */
export class Shelf {
  readonly #prefix: string;
  private readonly cluster: string;
  readonly #urls: string[];
  #era: string | undefined;
  /** The last era that it has heard of, and the last that it has read. A notice comes before the store has its era. */
  #heard = "";
  #read = "";
  #signedOut: ((user: string) => void) | undefined;
  #stopListening: (() => void) | undefined;
  /** When the client was made, if the store failed then. */
  #missedAt = Infinity;
  /** The owners whose rows it has loaded or saved. */
  readonly #used = new Set<string>();
  #saves = 0;
  /** Those of the last snapshot that was loaded or saved. */
  #checksum: number | undefined;
  #results: SavedResult[] = [];
  /** By owner, since where the rows of the latest save by any tab have been so. */
  readonly #latest = new Map<string, Place>();

  constructor(
    private readonly store: Store,
    name: string,
    urls: readonly string[] = [],
  ) {
    this.cluster = urls.length > 0 ? JSON.stringify([...urls].sort()) : "";
    this.#urls = urls.map(digest);
    this.#prefix = `fanlight/${encodeURIComponent(name)}/`;
  }

  /** Notes the era, so that a sign-out counts even before the client knows its user. A load reports a store that fails. */
  open(signedOut: (user: string) => void): void {
    const at = Date.now();
    this.#signedOut = signedOut;
    void this.#inTurn(() =>
      this.#inEra().catch(() => {
        this.#missedAt = at;
      }),
    );
  }

  /** Tells of no more sign-outs. */
  close(): void {
    this.#signedOut = undefined;
    this.#stopListening?.();
  }

  /** Looks for a sign-out of which no notice came. It never rejects. */
  async look(): Promise<void> {
    if (this.#heard) await this.#inEra().catch(() => {});
  }

  hear(notice?: Notice): void {
    if (!notice) void this.look();
    else if (follows(notice.era, this.#heard)) this.#enter(notice.era);
    else if (notice.saved && notice.era === this.#era) this.#latest.set(notice.saved.owner, notice.saved.since);
  }

  /** What is damaged, or of another format, counts as nothing. */
  load(claims: Claims): Promise<Snapshot | undefined> {
    return this.#inTurn(async () => {
      if (!this.#ownerOf(claims) || !(await this.#inEra())) return undefined;
      let owner = this.#ownerOf(claims);
      let [entry, later] = await Promise.all([this.#get(`rows/${owner}`), this.#getPlace(owner)]);
      if (!entry && !later && this.cluster) {
        // Version 0.3.0 named no cluster. Its rows serve until the next save.
        owner = ownerOf(claims);
        later = await this.#getPlace(owner);
        if (!later?.urls) entry = await this.#get(`rows/${owner}`);
      }
      const text = entry.slice(entry.indexOf(" ") + 1);
      const sum = Number.parseInt(entry, 10);
      if (!text || sum !== checksum(text)) return undefined;
      const saved = JSON.parse(text);
      if (saved.format !== format || saved.era !== this.#era) return undefined;
      this.#checksum = sum;
      this.#results = readResults(saved.results);
      this.#used.add(owner);
      // A later save may have been cut short.
      if (later?.ahead?.of === sum && later.checksum !== sum) {
        return { claims, place: parsePlace(later.place), results: readResults(later.ahead.results, this.#results) };
      }
      const place = parsePlace(later?.checksum === sum ? later.place : saved.place);
      if (later?.since && !isAsLate(claims, place, parsePlace(later.since))) return undefined;
      return { claims, place, results: this.#results };
    });
  }

  /**
   * If a snapshot cannot be saved the earlier one goes, since it may hold revoked rows. Its rows have been the same `since`
   * a place. Unless it is `news`, it first looks at what other tabs have done. The `last` may get no answer from the store.
   */
  async save({ claims, place, results }: Snapshot, since: Place, news: boolean, last = false): Promise<void> {
    const owner = this.#ownerOf(claims);
    if (!owner) return;
    this.#used.add(owner);
    const fields = `"format":${format},"place":${JSON.stringify(printPlace(place))},"results":${JSON.stringify(results.map(printResult))}`;
    const number = ++this.#saves;
    const put = async () => {
      if (number < this.#saves && this.store.peek) return; // A later one may have gone ahead.
      const text = `{"era":${JSON.stringify(this.#era)},${fields}}`;
      const ahead = { of: this.#checksum, results: differences(results, this.#results) };
      this.#checksum = checksum(text);
      this.#results = results;
      announce({ era: this.#era!, saved: { owner, since } });
      const rows: Entry = [`rows/${owner}`, `${this.#checksum} ${text}`];
      // The place goes ahead, in case the rows are cut short. It goes with them too, as another tab's may be there by then.
      await Promise.all([
        this.#set(...this.#placeEntry(claims, place, since, ahead)),
        this.store.setItems ? this.#setAll(rows, this.#placeEntry(claims, place, since)) : this.#set(...rows),
      ]);
    };
    const rival = this.#latest.get(owner);
    const leads = news && !(rival?.history === place.history && rival.position > place.position);
    const atOnce = leads && this.#mayWriteAtOnce(last) ? put() : undefined;
    atOnce?.catch(() => {}); // It is awaited in its turn.
    await this.#write(owner, !!atOnce, async () => {
      if (!leads && (await this.#isOvertaken(claims, place))) return;
      await (atOnce ?? put()).catch(async (error) => {
        await this.#eraseRows(ownerOf(claims)); // Those of version 0.3.0 would show in their place.
        throw error;
      });
      await this.#evict(claims, place);
    });
  }

  /** Whether the era is known to stand, without a read. If it has no copy, notices must do for a last save. */
  #mayWriteAtOnce(last: boolean): boolean {
    const { store } = this;
    if (!this.#era || this.#heard !== this.#era) return false;
    const copy = store.peek?.(`${this.#prefix}era`);
    return copy === undefined ? last && (!!store.peek || !queues.has(store)) : copy === this.#era;
  }

  /** Says that the last snapshot still holds at a later place, if the store still has that one. */
  async advance(claims: Claims, place: Place): Promise<boolean> {
    const owner = this.#ownerOf(claims);
    if (!owner) return true;
    const saves = this.#saves;
    let stands = false;
    await this.#write(owner, false, async () => {
      stands = Number.parseInt(await this.#get(`rows/${owner}`), 10) === this.#checksum;
      if (stands && saves === this.#saves) await this.#set(...this.#placeEntry(claims, place));
    });
    return stands;
  }

  /** Gives the pins that still hold, and removes the others. */
  loadPins(claims: Claims): Promise<Pin[]> {
    const owner = this.#ownerOf(claims);
    const load = async (key: string): Promise<Pin[]> => {
      const saved = parse<Pin & { era: string }>(await this.store.getItem(key));
      if (saved && saved.era === this.#era && saved.until > Date.now()) return [saved];
      await this.store.removeItem(key);
      return [];
    };
    return this.#inTurn(async () => {
      if (!owner || !(await this.#inEra())) return [];
      return (await Promise.all((await this.#pinKeys(owner)).map(load))).flat();
    });
  }

  /** One whose time is over is removed. */
  savePin(claims: Claims, pin: Pin): Promise<void> {
    const owner = this.#ownerOf(claims);
    const key = `pin/${owner}/${digest(JSON.stringify([pin.sql, pin.params]))}`;
    return this.#inTurn(async () => {
      if (!owner || !(await this.#inEra())) return; // The entry may be the next sign-in's.
      const holds = pin.until > Date.now();
      if (holds) await this.#set(key, JSON.stringify({ ...pin, era: this.#era }));
      if (!holds || !(await this.#inEra())) await this.store.removeItem(this.#prefix + key);
    });
  }

  /** Erases all rows that this client has used, and all that its user has saved in any run. */
  erase(present: Claims, sparePresent: boolean): Promise<void> {
    const [own, user] = [this.#ownerOf(present), userOf(present, this.cluster)];
    return this.#inTurn(async () => {
      for (const owner of await this.#owners()) {
        const its = (await this.#getPlace(owner))?.user ?? user; // Rows whose user is not known may be this one's.
        const goes = owner === own ? !sparePresent : this.#used.has(owner) || its === user || its === userOf(present);
        if (goes) await this.#eraseRows(owner);
      }
    });
  }

  /** Erases all, and signs a user out. */
  clear(user: string): Promise<void> {
    return this.#inTurn(async () => {
      const era = eraAfter(await this.#get("era").catch(() => ""), user);
      announce({ era });
      // The first makes room in a full store. The second removes what another tab wrote meanwhile.
      await this.#eraseAll();
      await this.#set("era", era);
      await this.#eraseAll();
    });
  }

  /** Whether another tab has erased this one's rows, or saved some that may be later. */
  async #isOvertaken(claims: Claims, place: Place): Promise<boolean> {
    const saved = await this.#getPlace(this.#ownerOf(claims));
    if (saved?.checksum === this.#checksum) return false;
    return !saved || !isAsLate(claims, place, parsePlace(saved.place));
  }

  #ownerOf(claims: Claims): string {
    return ownerOf(claims, this.cluster);
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const done = (queues.get(this.store) ?? Promise.resolve()).then(work, work);
    const finish = () => queues.get(this.store) === done && queues.delete(this.store);
    queues.set(this.store, done);
    done.then(finish, finish);
    return done;
  }

  #write(owner: string, begun: boolean, write: () => Promise<unknown>): Promise<void> {
    return this.#inTurn(async () => {
      if (!begun && !(await this.#inEra()))
        throw new Error("the storage was cleared: only a new client can save again");
      let stands = false;
      try {
        await write();
        stands = await this.#inEra();
      } finally {
        if (!stands) await this.#eraseRows(owner);
      }
    });
  }

  async #inEra(): Promise<boolean> {
    let era = await this.#get("era");
    if (!era && this.#era === undefined) {
      await this.#eraseAll(); // Nothing tells whether these were saved after a sign-out.
      await this.store[this.store.setIfMissing ? "setIfMissing" : "setItem"]!(
        `${this.#prefix}era`,
        `0 ${Math.random()}`,
      );
      era = await this.#get("era");
    }
    const isLater = Number.parseInt(era.slice(0, 13), 10) > this.#missedAt;
    this.#era ??= isLater ? "" : era;
    if (!this.#heard) {
      this.#heard = era;
      // A server has no store, and so never listens.
      if (this.#signedOut) this.#stopListening ??= listen(this);
      if (isLater) this.#signedOut?.(era.split(" ")[3] ?? anybody);
    } else if (era && era !== this.#read && !follows(this.#heard, era)) {
      this.#enter(era);
    }
    this.#read = era;
    return !!era && era === this.#era;
  }

  #enter(era: string): void {
    const user = whoLeft(this.#heard, era);
    this.#heard = era;
    if (user !== nobody) this.#signedOut?.(user);
  }

  async #eraseAll(): Promise<void> {
    for (const owner of await this.#owners()) await this.#erase(owner);
  }

  async #get(key: string): Promise<string> {
    return (await this.store.getItem(this.#prefix + key)) ?? "";
  }

  /** A store may also throw at once. */
  async #set(key: string, value: string): Promise<void> {
    await this.store.setItem(this.#prefix + key, value);
  }

  async #setAll(...entries: Entry[]): Promise<void> {
    await this.store.setItems!(entries.map(([key, value]) => [this.#prefix + key, value]));
  }

  async #getPlace(owner: string): Promise<PlaceEntry | undefined> {
    return parse(await this.#get(`place/${owner}`));
  }

  #placeEntry(claims: Claims, place: Place, since = place, ahead?: PlaceEntry["ahead"]): Entry {
    const entry = {
      at: Date.now(),
      user: userOf(claims, this.cluster),
      person: userOf(claims),
      urls: this.#urls,
      checksum: this.#checksum,
      place: printPlace(place),
    };
    return [`place/${this.#ownerOf(claims)}`, JSON.stringify({ ...entry, since: printPlace(since), ahead })];
  }

  async #pinKeys(owner: string): Promise<string[]> {
    return (await this.store.getAllKeys()).filter((key) => key.startsWith(`${this.#prefix}pin/${owner}/`));
  }

  async #erase(owner: string): Promise<void> {
    await this.#eraseRows(owner);
    for (const key of await this.#pinKeys(owner)) await this.store.removeItem(key);
  }

  async #eraseRows(owner: string): Promise<void> {
    for (const kind of ["rows", "place"]) await this.store.removeItem(`${this.#prefix}${kind}/${owner}`);
  }

  async #owners(): Promise<Set<string>> {
    const keys = (await this.store.getAllKeys()).filter((key) => key.startsWith(this.#prefix));
    return new Set(keys.flatMap((key) => key.split("/")[3] ?? []));
  }

  async #evict(spared: Claims, { history }: Place): Promise<void> {
    const owners = await this.#owners();
    owners.delete(this.#ownerOf(spared));
    const dated: { owner: string; at: number }[] = [];
    for (const owner of owners) {
      const its = await this.#getPlace(owner);
      // Nothing would take revoked rows out of what this user saved from this cluster under other URLs. Version 0.3.0 named none.
      const moved =
        its?.person === userOf(spared) &&
        its.user !== userOf(spared, this.cluster) &&
        (lineOf(BigInt(its.place[0])) === lineOf(history) || its.urls?.some((url) => this.#urls.includes(url)));
      if (moved || owner === ownerOf(spared)) await this.#erase(owner);
      else if (its?.user === userOf(spared, this.cluster) && Date.now() - its.at > maxUnusedMs)
        await this.#eraseRows(owner);
      else dated.push({ owner, at: its?.at ?? 0 });
    }
    for (const { owner } of dated.sort((a, b) => b.at - a.at).slice(maxOwners - 1)) await this.#erase(owner);
  }
}
