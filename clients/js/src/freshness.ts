import { clearTimer, type Moment, never, now, plus, setTimer, since, type Timer, timerDelayMs } from "./time.js";

/** A result must be marked by 2 s. The rest is slack for a busy machine. */
const markAfterMs = 1750;
/** After a hiccup, a node may have a newer proof for most of a second before it tells an idle client. So that asks. */
const renewAheadMs = 250;
const renewEveryMs = 500;
/** How long a node that says that it is busy is neither pinged nor asked for progress. */
const busyForMs = 4000;

/** For so long after a promotion, nodes may still get heartbeats from the former primary. */
export const formerPrimaryMs = 2000;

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
  /** The least time that a ping took. */
  roundTripMs = Infinity;

  /** The node read its clock no earlier than the ping was sent. A ping that was held up gives a poor bound, so the better one stays. */
  sync(pingSent: Moment, reading: number, at: Moment): void {
    const old = plus(this.zero, -since(this.syncedAt, at) / driftRatio);
    const zero = plus(pingSent, -reading);
    this.zero = since(zero, at) < since(old, at) ? zero : old;
    this.syncedAt = at;
    this.roundTripMs = Math.min(this.roundTripMs, since(pingSent, at));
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
  private renewed = never;
  private aheadMs = renewAheadMs;
  confirmed: (() => void) | undefined;
  /** When the node last said that it is busy. */
  hushed = never;

  /** `renew` asks the node for progress. */
  constructor(
    private readonly announce: () => void,
    private readonly renew: () => void,
  ) {}

  /** How long results stay live with no more news. Where a timer can be late, the mark is due that much sooner. */
  private get leftMs(): number {
    return markAfterMs - timerDelayMs() - since(this.asOf, now());
  }

  /** Asks the clock too, because timers are late in a background tab and after sleep. */
  get isStale(): boolean {
    return this.stale || this.leftMs <= 0;
  }

  /** How much longer the node is to be left alone. */
  get hushLeftMs(): number {
    return busyForMs - since(this.hushed, now());
  }

  /** On a slow link the client asks for progress a round trip sooner, or the answer would come after the mark. */
  allowFor(roundTripMs: number): void {
    this.aheadMs = renewAheadMs + (roundTripMs > renewAheadMs ? roundTripMs : 0);
  }

  confirm(asOf: Moment, at: Moment): void {
    if (since(asOf, at) < since(this.asOf, at)) this.asOf = asOf;
    this.confirmed?.();
  }

  /**
   * Whether the client's position is known to hold every commit before a moment. The proof is taken to be as old as it
   * may be, and the moment as young, since the wall clock may have been put forward.
   */
  covers(moment: Moment): boolean {
    const at = now();
    return since(this.asOf, at) <= at.monotonic - moment.monotonic;
  }

  /** Announces a change between live and stale, and looks again when results would turn stale. */
  judge(): void {
    const left = this.leftMs;
    if (left > 0) this.plan(left);
    if (this.stale === left <= 0) return;
    this.stale = left <= 0;
    this.announce();
    // A listener may have been slow over that. If it closed the client, the timer is gone.
    if (this.timer && this.isStale !== this.stale) this.judge();
  }

  private plan(leftMs: number): void {
    const ending = leftMs <= this.aheadMs;
    if (ending && since(this.renewed, now()) >= renewEveryMs) {
      this.renewed = now();
      if (this.hushLeftMs <= 0) this.renew();
    }
    if (this.timer) return;
    const waitMs = ending ? Math.min(leftMs, renewEveryMs - since(this.renewed, now())) : leftMs - this.aheadMs;
    this.timer = setTimer(this.rejudge, waitMs);
    // A timer that was set before the page was hidden would be late.
    globalThis.addEventListener?.("visibilitychange", this.rejudge);
  }

  private readonly rejudge = (): void => {
    this.stop();
    this.judge();
  };

  stop(): void {
    globalThis.removeEventListener?.("visibilitychange", this.rejudge);
    clearTimer(this.timer);
    this.timer = undefined;
  }
}
