import type { Client } from "../client.js";
import { type Patch, patchesOf } from "../optimistic.js";
import type { Origin } from "../origin.js";
import { formatPosition } from "../position.js";
import { parseArgs } from "./args.js";
import { type Entry, isDue, type Stand } from "./entry.js";
import type { Writes } from "./write.js";
import type { Writer } from "./writer.js";

interface Guess {
  entry: Entry;
  readonly patches: Patch[];
  /** Its write is confirmed, but this tab's rows may still lack it. */
  leaving?: true;
  /** The history for which it was made anew, since that may lack its confirmed write. */
  againIn?: bigint | undefined;
}

/** A patch's write whose origin follows the client. No rows have a write that was never sent. */
class Waiting {
  outcome?: "arrived" | "failed";

  constructor(
    private readonly guess: Guess,
    private readonly present: () => Origin,
  ) {}

  get origin(): Origin {
    const stand = this.guess.entry.confirmed?.stand;
    return stand ? this.#at(stand, 1n) : this.present();
  }

  /** Restored rows move the origin of every write. This one has moved already. */
  set origin(_) {}

  get countsFrom(): Origin {
    const { sent } = this.guess.entry;
    return sent ? this.#at(sent, 0n) : this.origin;
  }

  #at([history, position]: Stand, back: bigint): Origin {
    return { claims: this.present().claims, history: BigInt(history), position: BigInt(position) - back };
  }
}

const isOpen = ({ write }: Patch) => !write.outcome;

/** Lays writes over one client's results, in the order of their entries, until the rows have them. */
export class Guesses {
  /** By the write's key, oldest first. */
  readonly #all = new Map<string, Guess>();

  constructor(
    private readonly client: Client,
    private readonly writes: Writes,
  ) {}

  /** Throws what the write's `optimistic` does. */
  check(name: string, args: string): void {
    this.#patchesOf(name, args);
  }

  /** It takes all entries but the refused. `hasArrived` tells whether one that is gone has left on its receipt. */
  show(writer: Writer, entries: readonly Entry[], hasArrived: (id: string) => boolean): void {
    const keys = new Set(entries.map(({ key }) => key));
    const failed: Patch[] = [];
    for (const [key, guess] of this.#all) {
      if (keys.has(key)) continue;
      if (guess.patches.some(isOpen) && hasArrived(guess.entry.id)) {
        void this.#leave(guess);
      } else {
        failed.push(...guess.patches);
        this.#all.delete(key);
      }
    }
    // An entry may turn up ahead of others, which must then meet the rows again.
    let overtaken = false;
    const { history } = this.client.results.place;
    for (const saved of entries) {
      const againIn = saved.confirmed && isDue(saved, history) ? history : undefined;
      const entry = againIn ? { ...saved, confirmed: undefined } : saved;
      let guess = this.#all.get(entry.key);
      if (!guess || (againIn && againIn !== guess.againIn) || (overtaken && guess.patches.some(isOpen))) {
        failed.push(...(guess?.patches ?? []));
        guess = this.#make(writer, entry);
        guess.againIn = againIn;
        overtaken ||= guess.patches.length > 0;
        this.#all.delete(entry.key);
        this.#all.set(entry.key, guess);
      }
      guess.entry = entry;
      if (entry.confirmed) void this.#leave(guess);
    }
    this.#lay(failed);
  }

  /** A reset under the token before drops the patches of the next. */
  stepped(): void {
    for (const { patches } of this.#all.values()) {
      const first = patches.find(isOpen);
      if (!first) continue;
      if (!this.client.results.patches.includes(first)) this.#lay([]);
      return;
    }
  }

  /** This tab's rows have the write. */
  arrived(key: string): void {
    this.client.results.finishPatches(this.#all.get(key)?.patches ?? [], "arrived");
  }

  clear(): void {
    const patches = [...this.#all.values()].flatMap(({ patches }) => patches);
    this.#all.clear();
    this.client.results.finishPatches(patches, "failed");
  }

  /** Listeners hear of both changes at once, so that nothing blinks. */
  #lay(failed: readonly Patch[]): void {
    const { results } = this.client;
    const laid = new Set(results.patches);
    const all = [...this.#all.values()].flatMap(({ patches }) => patches);
    const missing = all.filter((patch) => isOpen(patch) && !laid.has(patch));
    if (missing.length > 0) results.patches = [...results.patches, ...missing];
    if (failed.some(isOpen)) results.finishPatches(failed, "failed");
    else if (missing.length > 0) results.setPatches(results.patches);
  }

  #patchesOf(name: string, args: string): Patch[] {
    const { options, origin } = this.client.results;
    return patchesOf((patcher) => this.writes[name]?.optimistic?.(patcher, parseArgs(args)), options, origin);
  }

  #make(writer: Writer, entry: Entry): Guess {
    const { results } = this.client;
    const guess: Guess = { entry, patches: [] };
    const [history, position] = entry.confirmed?.stand.map(BigInt) ?? [];
    if (history === results.place.history && results.reached(position!)) return guess;
    const present = (): Origin => {
      const { origin } = results;
      return writer.bears(origin.claims) ? origin : { ...origin, claims: writer.claims };
    };
    try {
      for (const patch of this.#patchesOf(entry.name, entry.args)) {
        guess.patches.push({ ...patch, write: new Waiting(guess, present) });
      }
    } catch {
      // It passed `check` in the release that made it. The write goes all the same.
    }
    return guess;
  }

  /** Another tab or run got the receipt. A wait ends only with a heartbeat from after its call, so the rows then have the write. */
  async #leave(guess: Guess): Promise<void> {
    const { client } = this;
    if (guess.leaving || !guess.patches.some(isOpen)) return;
    guess.leaving = true;
    const { confirmed } = guess.entry;
    const finish = (except?: string[]) => client.results.finishPatches(guess.patches, "arrived", except);
    const position = confirmed ? formatPosition(BigInt(confirmed.stand[1])) : client.position;
    await client.wait(position, undefined, finish).catch(() => {});
    finish();
  }
}
