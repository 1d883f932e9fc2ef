import { claimsOf } from "../claims.js";
import type { Client } from "../client.js";
import { asError, type WriteError } from "../errors.js";
import type { Store } from "../offline/shelf.js";
import { isReceipt, type Receipt } from "../position.js";
import { clearTimer, jitter, setTimer, type Timer } from "../time.js";
import type { Refusal } from "../writekey.js";
import { parseArgs } from "./args.js";
import type { Entries } from "./entries.js";
import { type Entry, isDue, isKept, nowhere, type Stand } from "./entry.js";
import { alone } from "./tabs.js";
import type { Writes } from "./write.js";
import type { Writer } from "./writer.js";

const minRestMs = 200;
const maxRestMs = 15_000;
/** Each `run` that takes too long doubles the time of the next, up to so often, so that a large write passes a slow link. */
const maxDoublings = 4;
/** A receipt that takes longer is near the end of the nodes' history. The next attempt brings a new one. */
const receiptLimitMs = 30_000;

/** What a sender works with. */
export interface SenderOwner {
  readonly client: Client;
  readonly store: Store;
  readonly writes: Writes;
  readonly timeoutMs: number;
  /** The client's rows have the write of this key. */
  arrived(key: string): void;
  /** The sender has a new `failure`. */
  failed(): void;
}

/** A proxy's page and a bare position are no answer, since neither tells what became of the write. */
function readAnswer(answer: unknown): { receipt: Receipt | undefined; refusal: Refusal | undefined } {
  const given = (typeof answer === "string" ? { receipt: answer } : (answer ?? {})) as Record<string, unknown>;
  const { message, code } = (given.refusal ?? {}) as Partial<Refusal>;
  const refusal = typeof message === "string" ? { message, code } : undefined;
  const receipt = typeof given.receipt === "string" && isReceipt(given.receipt) ? given.receipt : undefined;
  if (!refusal && (!receipt || given.refusal)) throw new Error("the answer has neither a receipt nor a refusal");
  return { receipt, refusal };
}

/**
 * Sends one writer's writes. The next goes only once a node has seen the last one's receipt. Sent sooner, it could
 * commit on a new primary that has lost the one before. Only the first ever goes, so two senders keep the order too.
 */
export class Sender {
  /** The last attempt's, unless one has succeeded since. */
  failure: { readonly key: string; readonly error: Error } | undefined;
  #attempt: { readonly ending: AbortController; key?: string } | undefined;
  #rest: Timer | undefined;
  #failures = 0;
  #timeouts = 0;
  #ended = false;
  /** The keys of the confirmed writes for which the present connection has answered. */
  readonly vouched = new Set<string>();

  constructor(
    private readonly owner: SenderOwner,
    private readonly writer: Writer,
    private readonly entries: Entries,
  ) {}

  get #first(): Entry | undefined {
    const { history } = this.owner.client.results.place;
    return this.entries.of(this.writer).find((entry) => isDue(entry, history));
  }

  /** A failover can lose a write and keep the history's name, so each connection is asked about those that are kept. */
  get doubted(): Entry[] {
    return this.entries.of(this.writer).filter((entry) => isKept(entry) && !this.vouched.has(entry.key));
  }

  get #stand(): Stand {
    const { history, position } = this.owner.client.results.place;
    return [`${history}`, `${position}`];
  }

  /** Starts or ends an attempt, as the outbox and the client now stand. */
  look(): void {
    const { client } = this.owner;
    const first = this.#ended || client.offline || client.error ? undefined : (this.#first ?? this.doubted[0]);
    if (!first || (this.#attempt?.key ?? first.key) !== first.key) this.#attempt?.ending.abort();
    if (!first || (this.failure && first.key !== this.failure.key)) this.#forgetFailures();
    if (first && !this.#attempt && !this.#rest) void this.#try(first);
  }

  /** The network may be another one now. */
  wake(): void {
    this.#forgetFailures();
    this.look();
  }

  end(): void {
    this.#ended = true;
    this.look();
  }

  #forgetFailures(): void {
    clearTimer(this.#rest);
    this.#rest = undefined;
    this.#failures = 0;
  }

  async #try(expected: Entry): Promise<void> {
    const ending = new AbortController();
    const { signal } = ending;
    this.#attempt = { ending };
    try {
      await alone(this.owner.store, `fanlight-sender/${this.writer.owner}`, () => this.#send(signal), signal);
      this.#failures = 0;
      this.failure = undefined;
    } catch (error) {
      if (!signal.aborted) {
        this.failure = { key: this.#attempt.key ?? this.#first?.key ?? expected.key, error: asError(error) };
        this.#rest = setTimer(this.#rested, jitter(Math.min(minRestMs * 2 ** this.#failures++, maxRestMs)));
      }
    }
    const failed = !!this.#rest;
    ending.abort();
    this.#attempt = undefined;
    if (failed) this.owner.failed();
    this.look();
  }

  readonly #rested = (): void => {
    this.#rest = undefined;
    this.look();
  };

  async #send(signal: AbortSignal): Promise<void> {
    const { entries, owner } = this;
    const { client } = owner;
    if (signal.aborted) return;
    client.use();
    const prepared = client.connection.tokens.ensure().then(() => client.results.keeper?.restored);
    await within(prepared, signal, receiptLimitMs, () => "no token came in time");
    const entry = await this.#awaitTurn(signal);
    if (!entry || signal.aborted) return;
    this.#attempt!.key = entry.key;

    const limitMs = owner.timeoutMs * 2 ** Math.min(this.#timeouts, maxDoublings);
    const { receipt, refusal } = readAnswer(
      await within(this.#run(entry, signal), signal, limitMs, () => {
        this.#timeouts++;
        return `the write had no answer within ${limitMs} ms`;
      }),
    );
    this.#timeouts = 0;
    while (receipt) {
      if ((await this.#see(receipt, signal)) && !refusal) owner.arrived(entry.key);
      // It may have committed after a failover. Once confirmed, it would answer for earlier ones that were lost.
      if (!this.doubted[0]) break;
      await this.#awaitTurn(signal);
    }
    const confirmed = { stand: this.#stand, at: Date.now(), receipt };
    this.vouched.add(entry.key);
    await entries.edit(async () => {
      const saved = await entries.get(entry.id);
      if (saved?.key !== entry.key) return;
      if (refusal) await entries.markAnyway(saved, { refusal, confirmed: undefined });
      else await entries.mark(saved, { confirmed }).catch(() => entries.remove(entry.id, "confirmed"));
    });
  }

  /** Gives the first write. A failover may have lost one that was confirmed just before, and that must go again. */
  async #awaitTurn(signal: AbortSignal): Promise<Entry | undefined> {
    const { entries, doubted } = this;
    const { results } = this.owner.client;
    let lost: Entry[] | undefined;
    if (doubted[0] || (results.freshness.isStale && entries.of(this.writer).some(isKept))) {
      // A failover loses the end of the log, so the last answers for all.
      await this.#see(doubted.at(-1)?.confirmed?.receipt ?? "0/0", signal).catch((error: WriteError) => {
        if (!error.outcome) throw error;
        if (error.outcome === "lost") lost = doubted;
      });
    }
    await results.keeper?.look();
    if (signal.aborted) return;
    return entries.edit(async () => {
      await this.markDueAgain(lost);
      for (const { key } of doubted) this.vouched.add(key);
      // Another connection may have come meanwhile.
      return this.doubted[0] ? undefined : this.#takeFirst();
    });
  }

  /** Tells whether all results have a write. A migration that holds up some does not hold up the next write. */
  #see(receipt: string, signal: AbortSignal): Promise<boolean> {
    const seen = new Promise<boolean>((resolve, reject) => {
      this.owner.client.wait(receipt, signal, () => resolve(false)).then(() => resolve(true), reject);
    });
    return within(seen, signal, receiptLimitMs, () => "no node has confirmed the write in time");
  }

  /** A sign-out, or a start with no signal, would take them for done. */
  async markDueAgain(lost?: readonly Entry[]): Promise<void> {
    for (const entry of this.entries.of(this.writer)) {
      const { confirmed } = entry;
      if (!confirmed || confirmed.stand[0] === "0") continue;
      const isLost = lost?.some(({ key }) => key === entry.key);
      if (isLost || isDue(entry, this.owner.client.results.place.history)) {
        await this.entries.markAnyway(entry, { confirmed: { ...confirmed, stand: nowhere } });
      }
    }
  }

  async #takeFirst(): Promise<Entry | undefined> {
    const { entries } = this;
    for (let first = this.#first; first; first = this.#first) {
      // Another tab may send it while this one reads.
      const sent = this.#stand;
      await entries.get(first.id);
      const entry = this.#first;
      if (entry?.id !== first.id) continue;
      if (!entry.sent) await entries.markAnyway(entry, { sent });
      return entry;
    }
    return undefined;
  }

  /** Nothing waits between the look at the token and the call. */
  async #run({ name, args, key }: Entry, signal: AbortSignal): Promise<unknown> {
    const { client, writes } = this.owner;
    const { token } = client.connection.tokens;
    if (!this.writer.bears(claimsOf(token))) throw new Error("the client has no token of the write's user");
    // A tab of another release may know it.
    if (!Object.keys(writes).includes(name)) throw new Error(`the client has no write named ${name}`);
    return writes[name]!.run(parseArgs(args), { key, token, signal });
  }
}

/** The application's functions may ignore the signal. */
function within<T>(work: Promise<T>, signal: AbortSignal, limitMs: number, late: () => string): Promise<T> {
  let timer: Timer | undefined;
  return new Promise<T>((resolve, reject) => {
    const abort = () => reject(new Error("aborted"));
    timer = setTimer(() => reject(new Error(late())), limitMs);
    if (signal.aborted) abort();
    signal.addEventListener("abort", abort);
    work.then(resolve, reject);
  }).finally(() => clearTimer(timer));
}
