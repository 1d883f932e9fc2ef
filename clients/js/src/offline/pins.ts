import type { Statement } from "../requests.js";
import type { Pin } from "./shelf.js";
import { keyOf, type SavedResult } from "./snapshot.js";

/** The queries that `client.keep` holds for the present claims. */
export class Pins {
  readonly #byKey = new Map<string, Pin>();

  /** `save` never rejects. */
  constructor(private readonly save: (pin: Pin) => Promise<void>) {}

  get all(): Pin[] {
    return [...this.#byKey].flatMap(([key, pin]) => (this.has(key) ? [pin] : []));
  }

  has(key: string): boolean {
    return (this.#byKey.get(key)?.until ?? 0) > Date.now();
  }

  set({ sql, params }: Statement, until: number): Promise<void> {
    const pin = { sql, params, until };
    this.#byKey.set(keyOf(pin), pin);
    return this.save(pin);
  }

  /** What this run has said is later. */
  restore(pin: Pin): void {
    if (!this.#byKey.has(keyOf(pin))) this.#byKey.set(keyOf(pin), pin);
  }

  /** Gives a pin that was saved with its rows an entry of its own. */
  migrate({ keptUntil = 0, ...statement }: SavedResult): void {
    if (keptUntil > Date.now() && !this.#byKey.has(keyOf(statement))) void this.set(statement, keptUntil);
  }

  clear(): void {
    this.#byKey.clear();
  }
}
