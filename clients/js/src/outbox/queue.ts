import type { Client } from "../client.js";
import { asError, badToken, closedError, FanlightError, overLimit } from "../errors.js";
import { Listeners } from "../listeners.js";
import type { Store } from "../offline/shelf.js";
import { parseArgs, printArgs } from "./args.js";
import { Entries, usersIn } from "./entries.js";
import { type Entry, isDue, keptAtMostMs, keyAfter } from "./entry.js";
import { Guesses } from "./guesses.js";
import { Scope } from "./scope.js";
import { Sender } from "./sender.js";
import { Tabs } from "./tabs.js";
import type { Outbox, SavedWrite, Writes } from "./write.js";
import { randomID, Writer } from "./writer.js";

/** Each change of the rows runs every waiting write's patches. */
const maxWrites = 2000;
/** A confirmed write stays in the store until its history is seen to have gone on for this long. A standby has it by then. */
const keepConfirmedMs = 60_000;
const retireEveryMs = 5000;

export interface QueueOptions {
  readonly store: Store;
  /** That of the storage, or the empty text. */
  readonly name: string;
  /** Says which database the writes are for. */
  readonly cluster: string;
  readonly writes: Writes;
  readonly writerClaims: readonly string[] | undefined;
  readonly timeoutMs: number;
  /** Closes the client's connection until it is next used. */
  rest(): void;
}

/** All that the outbox has for one writer. Another token's gets another. */
interface Account {
  readonly writer: Writer;
  readonly entries: Entries;
  readonly scope: Scope;
  readonly sender: Sender;
}

/** One client's outbox. The store is the truth, and each tab shows and sends from its copy of that. */
export class Queue implements Outbox {
  readonly #listeners = new Listeners<void>();
  readonly #guesses: Guesses;
  readonly #tabs = new Tabs((notice) => this.#account?.entries.hear(notice) && this.#used && this.#reread());
  /** Until the application uses the client, it only sends what it finds at its start. React makes clients that nothing closes. */
  #used = false;
  /** The history for which the list was made. */
  #history = 0n;
  #retiredAt = -Infinity;
  /** Set if another client has signed the user out. Later writes are the next sign-in's. */
  #idsAtSignOut: Promise<Set<string>> | undefined;
  /** Those for which `#account` was chosen. */
  #claims = "";
  #account: Account | undefined;
  /** The last that there was. A provider may give a visitor's token before the application calls `signOut`. */
  #last: Account | undefined;
  /** That of the first token. A write that was made before any is that one's. */
  readonly #first: Promise<Account | undefined>;
  #foundFirst!: (account: Account | undefined) => void;
  /** The last call of `add`. They are saved in the order of the calls. */
  #added: Promise<unknown> = Promise.resolve();
  /** The last reading that a notice asked for, and whether it has yet to begin. */
  #reading: Promise<void> = Promise.resolve();
  #rereading = false;
  #closed = false;
  #shown: { writes: readonly SavedWrite[]; held: number } = { writes: [], held: 0 };

  constructor(
    private readonly client: Client,
    private readonly options: QueueOptions,
  ) {
    this.#guesses = new Guesses(client, options.writes);
    this.#first = new Promise((resolve) => {
      this.#foundFirst = resolve;
    });
    client.connection.tokenListeners.add(() => this.#current());
    client.onEvent(({ kind }) => {
      if (kind === "connected") {
        this.#account?.sender.vouched.clear();
        this.wake();
      } else if (kind === "failed") this.#failed();
      else if (kind === "step" || kind === "progress" || kind === "stale") this.#advanced(kind);
    });
    this.#current();
    // Saved writes go with no subscription too, for which the client needs its token.
    if (!this.#claims) {
      usersIn(options.store)
        .then((users) => users.length > 0 && (this.#used || !this.#claims) && client.use())
        .catch(this.#report);
    }
  }

  get writes(): readonly SavedWrite[] {
    this.#current();
    return this.#shown.writes;
  }

  get held(): number {
    this.#current();
    return this.#shown.held;
  }

  readonly onChange = (listener: () => void): (() => void) => {
    this.use();
    return this.#listeners.add(listener);
  };

  /** Hears that the application has the client. */
  use(): void {
    if (this.#used) return;
    this.#used = true;
    this.#reread();
  }

  async ready(): Promise<void> {
    this.use();
    if (!this.#claims) await this.#awaitToken();
    await this.#current()?.entries.edit(() => {});
  }

  async add(name: string, given: unknown): Promise<string> {
    if (this.#closed) throw closedError();
    if (!Object.keys(this.options.writes).includes(name)) throw new TypeError(`the client has no write named ${name}`);
    this.use();
    const args = printArgs(given);
    this.#guesses.check(name, args);
    const known = this.#current();
    const account = this.#claims ? Promise.resolve(known) : this.#awaitToken();
    account.catch(() => {}); // It is awaited in its turn.
    const madeAt = Date.now();
    const save = async () => {
      const { writer, entries, scope } = (await account) ?? {};
      if (!writer || !entries || !scope) throw new FanlightError(badToken, "a write needs a token with a sub");
      const id = randomID();
      await entries.edit(async () => {
        const isFull = entries.byID.size >= maxWrites && this.#unsent(entries, scope.covered).length >= maxWrites;
        if (isFull) throw new FanlightError(overLimit, `the outbox has its ${maxWrites} writes`);
        const mark = { owner: writer.owner, storage: this.options.name, order: entries.nextOrder, retries: 0 };
        const entry = { ...mark, id, key: writer.newKey(), name, args, listedArgs: parseArgs(args), madeAt };
        await entries.add(entry).catch(async (error) => {
          // The store may be full.
          if (!(await this.#retire(entries, scope.covered))) throw error;
          await entries.add(entry);
        });
      });
      // The token may have left this writer and come back meanwhile.
      if (entries !== this.#account?.entries) this.#reread();
      return id;
    };
    const saved = this.#added.then(save, save);
    this.#added = saved;
    return saved;
  }

  retry(id: string): Promise<void> {
    return this.#change(id, (entry, { entries }) => {
      const again = { key: keyAfter(entry.key), retries: entry.retries + 1, order: entries.nextOrder };
      return entry.refusal && entries.mark(entry, { ...again, sent: undefined, refusal: undefined });
    });
  }

  discard(id: string): Promise<void> {
    return this.#change(id, ({ confirmed }, { entries }) => entries.remove(id, confirmed ? "confirmed" : "discarded"));
  }

  async adopt(): Promise<void> {
    this.use();
    const { writer, entries, scope } = this.#current() ?? {};
    if (!writer || !entries || !scope) return;
    await entries.edit(async () => {
      // The oldest first, since a tab may die in between.
      const held = new Set(scope.held);
      for (const { id } of entries.all) {
        const entry = held.has(id) && (await entries.get(id));
        if (entry) await entries.mark(entry, { owner: writer.owner, storage: this.options.name });
      }
    });
  }

  /** Hears that the client may have gone offline, or given up. */
  look(): void {
    this.#account?.sender.look();
  }

  wake(): void {
    this.#account?.sender.wake();
    this.#reread();
  }

  close(): void {
    this.#closed = true;
    this.#account?.sender.end();
    this.#tabs.close();
    this.#guesses.clear();
  }

  /** Shows no more, and gives how many writes stay in the store. If it never knew its user, those of all count. */
  async signOut(discard: boolean): Promise<number> {
    this.#account = undefined;
    this.#show([], 0);
    this.#foundFirst(undefined);
    await this.#added.catch(() => {});
    const known = await this.#idsAtSignOut;
    const leave = (entries: Entries, scope: Scope, discards: boolean) =>
      entries.edit(async () => {
        const ids = scope.covered.filter((id) => known?.has(id) ?? true);
        await this.#retire(entries, ids);
        const unsent = this.#unsent(entries, ids);
        if (discards) for (const id of unsent) await entries.remove(id, "discarded");
        return discards ? 0 : unsent.length;
      });
    const last = this.#last;
    const { store, name } = this.options;
    let count = last ? await leave(last.entries, last.scope, discard) : 0;
    // Other users' confirmed writes go with their rows.
    for (const user of await usersIn(store)) {
      if (user === last?.writer.user) continue;
      const entries = new Entries(store, this.#tabs, user, () => {});
      const unsent = await leave(entries, new Scope(entries, name, undefined), false);
      if (!last) count += unsent;
    }
    return count;
  }

  #failed(): void {
    if (this.client.error?.code !== closedError().code) {
      this.look();
      return;
    }
    const ids = () => new Set(this.#last?.entries.byID.keys());
    this.#idsAtSignOut = this.#added.then(ids, ids);
    this.close();
    this.#account = undefined;
    this.#show([], 0);
    this.#foundFirst(undefined);
  }

  /** Rows that are restored come with `stale`. */
  #advanced(kind: "step" | "progress" | "stale"): void {
    const account = this.#account;
    const { place, freshness } = this.client.results;
    if (kind === "step") this.#guesses.stepped();
    if (!account || this.#closed) return;
    const { entries, scope, sender } = account;
    if (place.history !== this.#history) {
      this.#history = place.history;
      entries.edit(async () => kind === "stale" || sender.markDueAgain()).catch(this.#report);
    }
    if (freshness.isStale || performance.now() - this.#retiredAt < retireEveryMs || sender.doubted[0]) return;
    this.#retiredAt = performance.now();
    const old = () =>
      scope.covered.filter((id) => {
        const { stand, at = 0 } = entries.byID.get(id)?.confirmed ?? {};
        return stand && Math.abs(Date.now() - at) >= (stand[0] === `${place.history}` ? keepConfirmedMs : keptAtMostMs);
      });
    if (old().length > 0) entries.edit(() => this.#retire(entries, old())).catch(this.#report);
  }

  /** Whether a write has left the outbox. This client's history says nothing of another writer's. */
  #hasLeft(entry: Entry | undefined): boolean {
    if (!entry?.confirmed) return false;
    return !isDue(entry, this.#last?.writer.owns(entry.owner) ? this.client.results.place.history : 0n);
  }

  #unsent(entries: Entries, ids: readonly string[]): string[] {
    return ids.filter((id) => entries.byID.has(id) && !this.#hasLeft(entries.byID.get(id)));
  }

  /** Removes those of some writes that have left the outbox, and tells whether there were any. */
  async #retire(entries: Entries, ids: readonly string[]): Promise<boolean> {
    const left = ids.filter((id) => this.#hasLeft(entries.byID.get(id)));
    for (const id of left) await entries.remove(id, "confirmed");
    return left.length > 0;
  }

  #awaitToken(): Promise<Account | undefined> {
    return Promise.race([this.#first, this.client.connection.tokens.ensure().then(() => this.#first)]);
  }

  async #change(id: string, change: (entry: Entry, account: Account) => unknown): Promise<void> {
    this.use();
    const account = this.#current();
    await account?.entries.edit(async () => {
      const entry = await account.entries.get(id);
      if (entry && account.writer.owns(entry.owner)) await change(entry, account);
    });
  }

  /** Follows the client's token. A subscription's listener may ask before the token's listeners have heard. */
  #current(): Account | undefined {
    const { claims } = this.client.results;
    if (claims === this.#claims || this.#closed) return this.#account;
    this.#claims = claims;
    if (this.#account?.writer.bears(claims)) return this.#account;
    this.#account?.sender.end();
    const account = this.#open(new Writer(claims, this.options.cluster, this.options.writerClaims));
    this.#account = account;
    this.#last = account ?? this.#last;
    this.#foundFirst(account);
    // No listener may find the last writer's list or guesses.
    const last = this.#shown;
    this.#shown = { writes: [], held: 0 };
    this.#guesses.clear();
    if (last.writes.length + last.held > 0) this.#listeners.emit();
    account?.entries.edit(() => {}).catch(this.#report);
    if (!account) void Promise.resolve().then(() => this.#restUnlessUsed());
    return account;
  }

  #open(writer: Writer): Account | undefined {
    if (!writer.user) return undefined;
    const { client, options } = this;
    const publish = () => this.#account === account && !this.#closed && this.#publish(account);
    const entries = new Entries(options.store, this.#tabs, writer.user, publish);
    const arrived = (key: string) => this.#guesses.arrived(key);
    const sender = new Sender({ ...options, client, arrived, failed: publish }, writer, entries);
    const writerUnder = (name: string) => new Writer(writer.claims, JSON.stringify(name), options.writerClaims);
    const account: Account = { writer, entries, scope: new Scope(entries, options.name, writer, writerUnder), sender };
    return account;
  }

  #restUnlessUsed(): void {
    if (!this.#used && this.client.connection.running) this.options.rest();
  }

  /** Many notices share one reading. */
  #reread(): void {
    if (this.#rereading || this.#closed) return;
    this.#rereading = true;
    const read = async () => {
      this.#rereading = false;
      await this.#account?.entries.edit(() => {});
    };
    this.#reading = this.#reading.then(read).catch(this.#report);
  }

  #publish(account: Account): void {
    const { writer, entries, scope, sender } = account;
    const own = entries.of(writer);
    const standing = own.filter(({ refusal }) => !refusal);
    const discarded = new Set(entries.discarded);
    for (const id of discarded) if (!entries.byID.has(id)) entries.discarded.delete(id);
    if (this.#used) this.#guesses.show(writer, standing, (id) => !entries.byID.has(id) && !discarded.has(id));
    // A subscription's listener may have set another token.
    if (this.#account !== account) return;
    const before = new Map(this.#shown.writes.map((write) => [write.id, write]));
    const listed = own.filter((entry) => !this.#hasLeft(entry));
    const writes = listed.map(({ id, key, name, listedArgs, madeAt, refusal }): SavedWrite => {
      const error = !refusal && sender.failure?.key === key ? sender.failure.error : undefined;
      const last = before.get(id);
      if (!last) return { id, name, args: listedArgs, madeAt: new Date(madeAt), refusal, error };
      return last.error === error && last.refusal?.message === refusal?.message ? last : { ...last, refusal, error };
    });
    this.#show(writes, own.length === entries.byID.size ? 0 : scope.held.length);
    sender.look();
    if (writes.every(({ refusal }) => refusal) && !sender.doubted[0]) this.#restUnlessUsed();
  }

  #show(writes: readonly SavedWrite[], held: number): void {
    const last = this.#shown;
    if (
      held === last.held &&
      writes.length === last.writes.length &&
      writes.every((one, i) => one === last.writes[i])
    ) {
      return;
    }
    this.#shown = { writes, held };
    this.#listeners.emit();
  }

  readonly #report = (error: unknown): void => this.client.listeners.emit({ kind: "unsaved", error: asError(error) });
}
