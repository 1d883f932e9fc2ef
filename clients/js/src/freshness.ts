import { clearTimer, type Moment, never, now, plus, setTimer, since, type Timer } from "./time.js";

const staleAfterMs = 2000;

/** Two clocks differ in rate by at most one part in this many. */
const driftRatio = 2000;

/**
 * Translates readings of a node's monotonic clock to local times that are never too late, so a
 * result can only seem older than it is.
 */
export class NodeClock {
  /** A local time at or before the one at which the node's clock read zero. */
  private zero = never;
  private syncedAt = never;

  /** The node read its clock no earlier than the ping was sent. A ping that was held up gives a poor bound, so the better one stays. */
  sync(pingSent: Moment, reading: number, at: Moment): void {
    const old = plus(this.zero, -since(this.syncedAt, at) / driftRatio);
    const zero = plus(pingSent, -reading);
    this.zero = since(zero, at) < since(old, at) ? zero : old;
    this.syncedAt = at;
  }

  local(reading: number): Moment {
    return plus(this.zero, reading);
  }
}

/** Knows whether the client's results may be more than 2 seconds behind the database. */
export class Freshness {
  /** What was last announced. */
  stale = false;
  /** The latest time at which the client's position is known to have covered every commit. */
  private asOf = never;
  private timer: Timer | undefined;
  confirmed: (() => void) | undefined;

  constructor(private readonly announce: () => void) {}

  /** Asks the clock too, because timers are late in a background tab and after sleep. */
  get isStale(): boolean {
    return this.stale || since(this.asOf, now()) >= staleAfterMs;
  }

  confirm(asOf: Moment, at: Moment): void {
    if (since(asOf, at) < since(this.asOf, at)) this.asOf = asOf;
    this.confirmed?.();
  }

  /** Whether the client's position is known to hold every commit before a moment. */
  covers(moment: Moment): boolean {
    const at = now();
    return since(this.asOf, at) <= since(moment, at);
  }

  /** Announces a change between live and stale, and looks again when results would turn stale. */
  judge(): void {
    const left = staleAfterMs - since(this.asOf, now());
    if (left > 0) {
      this.timer ??= setTimer(() => {
        this.timer = undefined;
        this.judge();
      }, left);
    }
    if (this.stale === left <= 0) return;
    this.stale = left <= 0;
    this.announce();
  }

  stop(): void {
    clearTimer(this.timer);
    this.timer = undefined;
  }
}
