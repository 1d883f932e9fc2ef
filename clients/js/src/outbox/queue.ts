import type { Client } from "../client.js";
import { asError, badToken, closedError, FanlightError, overLimit } from "../errors.js";
import { Listeners } from "../listeners.js";
import type { Store } from "../offline/shelf.js";
import { parseArgs, printArgs } from "./args.js";
import { countAll, Entries, type Entry } from "./entries.js";
import { Guesses } from "./guesses.js";
import { Sender } from "./sender.js";
import { Tabs } from "./tabs.js";
import type { Outbox, SavedWrite, Writes } from "./write.js";
import { randomID, Writer } from "./writer.js";

/** Each change of the rows runs every waiting write's patches. */
const maxWrites = 2000;

export interface QueueOptions {
  readonly store: Store;
  /** Says which database the writes are for. */
  readonly cluster: string;
  readonly writes: Writes;
  readonly writerClaims: readonly string[] | undefined;
  readonly timeoutMs: number;
}

/** All that the outbox has for one writer. Another token's gets another. */
interface Account {
  readonly writer: Writer;
  readonly entries: Entries;
  readonly sender: Sender;
}

/** One client's outbox. The store is the truth, and each tab shows and sends from its copy of that. */
export class Queue implements Outbox {
  readonly #listeners = new Listeners<void>();
  readonly #guesses: Guesses;
  readonly #tabs = new Tabs((notice) => this.#account?.entries.hear(notice) && this.#reread());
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
      if (kind === "connected") this.wake();
      else if (kind === "failed") this.look();
      else if (kind === "step") this.#guesses.stepped();
    });
    this.#current();
    // Saved writes go with no subscription too, for which the client needs its token.
    if (!this.#claims) {
      countAll(options.store)
        .then((count) => count > 0 && client.use())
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

  readonly onChange = (listener: () => void): (() => void) => this.#listeners.add(listener);

  async ready(): Promise<void> {
    if (!this.#claims) await this.#awaitToken();
    await this.#current()?.entries.edit(() => {});
  }

  async add(name: string, given: unknown): Promise<string> {
    if (this.#closed) throw closedError();
    if (!Object.keys(this.options.writes).includes(name)) throw new TypeError(`the client has no write named ${name}`);
    const args = printArgs(given);
    this.#guesses.check(name, args);
    const known = this.#current();
    const account = this.#claims ? Promise.resolve(known) : this.#awaitToken();
    account.catch(() => {}); // It is awaited in its turn.
    const madeAt = Date.now();
    const save = async () => {
      const { writer, entries } = (await account) ?? {};
      if (!writer || !entries) throw new FanlightError(badToken, "a write needs a token with a sub");
      const id = randomID();
      await entries.edit(() => {
        if (entries.byID.size >= maxWrites)
          throw new FanlightError(overLimit, `the outbox has its ${maxWrites} writes`);
        const order = entries.nextOrder;
        return entries.put({ id, owner: writer.owner, order, key: writer.newKey(), name, args, madeAt });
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
    return this.#change(id, (entry, { writer, entries }) => {
      const again = { key: writer.newKey(), order: entries.nextOrder, sent: undefined, refusal: undefined };
      return entry.refusal && entries.put({ ...entry, ...again });
    });
  }

  discard(id: string): Promise<void> {
    return this.#change(id, (_, { entries }) => entries.remove(id, "discarded"));
  }

  async adopt(): Promise<void> {
    const { writer, entries } = this.#current() ?? {};
    if (!writer || !entries) return;
    await entries.edit(async () => {
      // The oldest first, since a tab may die in between.
      const all = [...entries.byID.values()].flatMap((entry) => entry ?? []).sort((a, b) => a.order - b.order);
      for (const { id } of all) {
        const entry = await entries.get(id);
        if (entry && !writer.owns(entry.owner)) await entries.put({ ...entry, owner: writer.owner });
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
    const entries = this.#last?.entries;
    if (!entries) return countAll(this.options.store);
    return entries.edit(async () => {
      if (discard) for (const id of [...entries.byID.keys()]) await entries.remove(id, "discarded");
      return entries.byID.size;
    });
  }

  #awaitToken(): Promise<Account | undefined> {
    return Promise.race([this.#first, this.client.connection.tokens.ensure().then(() => this.#first)]);
  }

  async #change(id: string, change: (entry: Entry, account: Account) => unknown): Promise<void> {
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
    return account;
  }

  #open(writer: Writer): Account | undefined {
    if (!writer.user) return undefined;
    const { client, options } = this;
    const publish = () => this.#account === account && !this.#closed && this.#publish(account);
    const entries = new Entries(options.store, this.#tabs, writer.user, publish);
    const arrived = (key: string) => this.#guesses.arrived(key);
    const sender = new Sender({ ...options, client, arrived, failed: publish }, writer, entries);
    const account: Account = { writer, entries, sender };
    return account;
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
    const { writer, entries, sender } = account;
    const own = entries.of(writer);
    const waiting = own.filter(({ refusal }) => !refusal);
    const discarded = new Set(entries.discarded);
    for (const id of discarded) if (!entries.byID.has(id)) entries.discarded.delete(id);
    this.#guesses.show(writer, waiting, (id) => !entries.byID.has(id) && !discarded.has(id));
    // A subscription's listener may have set another token.
    if (this.#account !== account) return;
    const before = new Map(this.#shown.writes.map((write) => [write.id, write]));
    const writes = own.map(({ id, key, name, args, madeAt, refusal }): SavedWrite => {
      const error = !refusal && sender.failure?.key === key ? sender.failure.error : undefined;
      const last = before.get(id);
      if (!last) return { id, name, args: parseArgs(args), madeAt: new Date(madeAt), refusal, error };
      return last.error === error && last.refusal?.message === refusal?.message ? last : { ...last, refusal, error };
    });
    this.#show(writes, entries.byID.size - own.length);
    sender.look();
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
