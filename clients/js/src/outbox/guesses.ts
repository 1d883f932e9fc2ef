import type { Client } from "../client.js";
import { type Patch, patchesOf } from "../optimistic.js";
import type { Origin } from "../origin.js";
import { parseArgs } from "./args.js";
import type { Entry } from "./entries.js";
import type { Writes } from "./write.js";
import type { Writer } from "./writer.js";

interface Guess {
  entry: Entry;
  readonly patches: Patch[];
  /** Its write has left the outbox, but this tab's rows may still lack it. */
  leaving?: true;
}

/** A patch's write whose origin follows the client. */
class Waiting {
  outcome?: "arrived" | "failed";

  constructor(private readonly find: () => Origin) {}

  get origin(): Origin {
    return this.find();
  }

  /** Restored rows move the origin of every write. This one has moved already. */
  set origin(_) {}
}

/** Lays the writes that wait over one client's results. */
export class Guesses {
  /** By the write's key, oldest first. */
  readonly #all = new Map<string, Guess>();

  constructor(
    private readonly client: Client,
    private readonly writes: Writes,
  ) {}

  /** Throws what the write's `optimistic` does. */
  check(name: string, args: string): void {
    const { results } = this.client;
    patchesOf((patcher) => this.writes[name]?.optimistic?.(patcher, parseArgs(args)), results.options, results.origin);
  }

  /** `hasArrived` tells whether a write that no longer waits has left on its receipt. */
  show(writer: Writer, waiting: readonly Entry[], hasArrived: (id: string) => boolean): void {
    const keys = new Set(waiting.map(({ key }) => key));
    const failed: Patch[] = [];
    for (const [key, guess] of this.#all) {
      if (keys.has(key) || guess.leaving) continue;
      if (guess.patches.length > 0 && hasArrived(guess.entry.id)) {
        void this.#leave(guess);
      } else {
        failed.push(...guess.patches);
        this.#all.delete(key);
      }
    }
    for (const entry of waiting) {
      const guess = this.#all.get(entry.key) ?? this.#make(writer, entry);
      guess.entry = entry;
      this.#all.set(entry.key, guess);
    }
    this.client.results.finishPatches(failed, "failed");
    this.#lay();
  }

  /** A reset under the token before drops the patches of the next. */
  stepped(): void {
    const first = this.#all.values().next().value?.patches[0];
    if (this.#all.size > 0 && !(first && this.client.results.patches.includes(first))) this.#lay();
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

  #lay(): void {
    const { results } = this.client;
    const laid = new Set(results.patches);
    const all = [...this.#all.values()].flatMap(({ patches }) => patches);
    const missing = all.filter((patch) => !patch.write.outcome && !laid.has(patch));
    if (missing.length > 0) results.setPatches([...results.patches, ...missing]);
  }

  #make(writer: Writer, entry: Entry): Guess {
    const { results } = this.client;
    const guess: Guess = { entry, patches: [] };
    // No rows have a write that was never sent. A patch that takes no `before` is safe on rows that have it, too.
    const originOf = (counts: boolean): Origin => {
      const { origin } = results;
      const claims = writer.bears(origin.claims) ? origin.claims : writer.claims;
      const { sent } = guess.entry;
      return counts && sent ? { claims, history: BigInt(sent[0]), position: BigInt(sent[1]) } : { ...origin, claims };
    };
    try {
      const optimistic = this.writes[entry.name]?.optimistic?.bind(this.writes[entry.name]);
      const patches = patchesOf(
        (patcher) => optimistic?.(patcher, parseArgs(entry.args)),
        results.options,
        results.origin,
      );
      for (const patch of patches) {
        guess.patches.push({ ...patch, write: new Waiting(() => originOf(patch.change.length > 1)) });
      }
    } catch {
      // It passed `check` in the release that made it. The write goes all the same.
    }
    return guess;
  }

  /** Another tab got the receipt. A wait ends only with a heartbeat from after its call, so the rows then have the write. */
  async #leave(guess: Guess): Promise<void> {
    const { client } = this;
    guess.leaving = true;
    const finish = (except?: string[]) => client.results.finishPatches(guess.patches, "arrived", except);
    if (guess.patches.some(({ write }) => !write.outcome)) {
      await client.wait(client.position, undefined, finish).catch(() => {});
    }
    finish();
    if (this.#all.get(guess.entry.key) === guess) this.#all.delete(guess.entry.key);
  }
}
