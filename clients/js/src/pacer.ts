import { clearTimer, setTimer, type Timer } from "./time.js";

/** A node reads 500 requests a second after a burst of 4,000. The rest is for closing what is open. */
const requestsPerSecond = 450;
const requestsAtOnce = 2200;
const maxDebt = 200;
const lookAgainMs = 50;

/**
 * Holds new queries back while many come and go, as in a long scroll. One that is closed meanwhile is never sent, so
 * those on the screen do not wait at the node behind all that have passed.
 */
export class Pacer {
  readonly #waiting = new Map<number, Uint8Array>();
  #credit = requestsAtOnce;
  #countedAt = performance.now();
  #timer: Timer | undefined;
  /** Holding queries back gains nothing while none is ever closed. */
  #closedAny = false;

  constructor(private readonly send: (request: Uint8Array) => void) {}

  open(id: number, request: Uint8Array): void {
    this.#waiting.set(id, request);
    if (!this.#timer) this.#release();
  }

  close(id: number, request: Uint8Array): void {
    if (this.#waiting.delete(id)) return;
    this.#credit = Math.max(this.#refilled() - 1, -maxDebt);
    this.#closedAny = true;
    this.send(request);
  }

  /** Each connection starts afresh. */
  reset(): void {
    clearTimer(this.#timer);
    this.#timer = undefined;
    this.#waiting.clear();
    this.#credit = requestsAtOnce;
    this.#closedAny = false;
  }

  #refilled(): number {
    const at = performance.now();
    this.#credit = Math.min(this.#credit + ((at - this.#countedAt) * requestsPerSecond) / 1000, requestsAtOnce);
    this.#countedAt = at;
    return this.#credit;
  }

  readonly #release = (): void => {
    this.#refilled();
    for (const [id, request] of this.#waiting) {
      if (this.#credit < 1 && this.#closedAny) break;
      this.#credit = Math.max(this.#credit - 1, 0);
      this.#waiting.delete(id);
      this.send(request);
    }
    this.#timer = this.#waiting.size > 0 ? setTimer(this.#release, lookAgainMs) : undefined;
  };
}
