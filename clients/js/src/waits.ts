import type { Connection } from "./connection.js";
import { WriteError } from "./errors.js";
import { formerPrimaryMs } from "./freshness.js";
import { isReceipt, type Position, parsePosition, type Receipt } from "./position.js";
import { absent, committed, type Finding, unknown } from "./records.js";
import { awaitPosition, findReceipt } from "./requests.js";
import type { Results } from "./results.js";
import type { Session } from "./session.js";
import { clearTimer, type Moment, now, plus, setTimer, type Timer } from "./time.js";

/** Half the usual time between a cluster's heartbeats. */
const askAgainAfterMs = 50;
/** Each wait brings records of its own. So a record pays for looking at only this many, and a timer does the rest. */
const waitersPerRecord = 16;
const settleWithinMs = 10;

/**
 * How fresh the client is, for one wait. The node is asked again at each stage. Early, only a commit that is found counts,
 * and saves a round trip. Then the results are fresh as of the call, but a former primary may have proved that.
 */
const early = 0;
const fresh = 1;
const final = 2;

/** The last request about a receipt. */
interface Inquiry {
  id: number;
  session: Session;
  history: bigint;
  stage: number;
  finding?: Pick<Finding, "outcome">;
}

/** Hears the texts of the results that a migration holds up, once all others have the position. */
export type HeldUp = (texts: string[]) => void;

interface Caller {
  resolve(this: void): void;
  reject(this: void, error: unknown): void;
  signal: AbortSignal | undefined;
  heldUp: HeldUp | undefined;
}

interface Waiter {
  heldUp: HeldUp | undefined;
  /** For a receipt it is from before the commit, until that is found. */
  position: bigint;
  receipt: Receipt | undefined;
  inquiry?: Inquiry;
  called: Moment;
  settle(error?: unknown): void;
}

/** A client's waits for writes and for positions. */
export class Waits {
  readonly #waiters = new Set<Waiter>();
  #timer: Timer | undefined;
  #lastID = 0;
  /** How often `settle` was put off, and the timer that makes up for it. */
  #putOff = 0;
  #makeUp: Timer | undefined;

  /** `reached` hears that some are about to resolve. */
  constructor(
    private readonly results: Results,
    private readonly connection: Connection,
    private readonly reached: () => void,
  ) {}

  add(write: Receipt | Position, { resolve, reject, signal, heldUp }: Caller): void {
    const abort = () => waiter.settle(signal?.reason ?? new Error("aborted"));
    const waiter: Waiter = {
      position: parsePosition(write),
      receipt: isReceipt(write) ? write : undefined,
      called: now(),
      heldUp,
      settle: (error) => {
        this.#waiters.delete(waiter);
        signal?.removeEventListener("abort", abort);
        if (error === undefined) resolve();
        else reject(error);
      },
    };
    if (signal?.aborted) {
      abort();
      return;
    }
    signal?.addEventListener("abort", abort);
    this.#waiters.add(waiter);
    this.connection.send(awaitPosition(waiter.position));
    this.#inquire(waiter);
  }

  /** Tells a new connection what is awaited. */
  greet(): void {
    for (const { position } of this.#waiters) this.connection.send(awaitPosition(position));
  }

  hear(finding: Finding): void {
    for (const waiter of this.#waiters) {
      if (waiter.inquiry?.id !== finding.id) continue;
      waiter.inquiry.finding = finding;
      if (finding.outcome === committed) {
        waiter.position = finding.position;
        if (finding.position > this.results.place.position) this.connection.send(awaitPosition(finding.position));
      }
      break;
    }
    this.settle();
  }

  settle(): void {
    if (this.#waiters.size === 0) return;
    if (++this.#putOff * waitersPerRecord >= this.#waiters.size) this.#settleAll();
    else this.#makeUp ??= setTimer(() => this.#settleAll(), settleWithinMs);
  }

  #settleAll(): void {
    clearTimer(this.#makeUp);
    this.#makeUp = undefined;
    this.#putOff = 0;
    const { results } = this;
    const { freshness } = results;
    const reached: Waiter[] = [];
    for (const waiter of this.#waiters) {
      const { position, called } = waiter;
      this.#inquire(waiter);
      const failure = this.#failure(waiter);
      if (failure) {
        waiter.settle(failure);
        results.interrupted ??= now();
      } else if (!freshness.covers(called)) {
        if (results.reached(position) && !freshness.stale) this.#askAgain();
      } else if (this.#isKnown(waiter) && position <= results.place.position) {
        if (results.reached(position)) reached.push(waiter);
        else waiter.heldUp?.(results.lacking(position).map(({ query }) => query.sql));
      }
    }
    if (reached.length > 0) this.reached();
    for (const { position, settle } of reached) {
      if (position > results.awaited) results.awaited = position;
      settle();
    }
  }

  /** Leaves no timer running. With an error, it rejects all. */
  stop(error?: Error): void {
    clearTimer(this.#timer);
    clearTimer(this.#makeUp);
    this.#timer = this.#makeUp = undefined;
    if (error) for (const waiter of this.#waiters) waiter.settle(error);
  }

  /** Whether its position is the one to reach. What was found in another history says nothing. */
  #isKnown({ receipt, inquiry }: Waiter): boolean {
    return !receipt || (this.#isCurrent(inquiry) && inquiry.finding?.outcome === committed);
  }

  /** Another node may have been restored with its primary, and follow another past under the same name. */
  #isCurrent(inquiry: Inquiry | undefined): inquiry is Inquiry {
    return inquiry?.history === this.results.place.history && inquiry.session === this.connection.session;
  }

  #inquire(waiter: Waiter): void {
    const { receipt, inquiry, called } = waiter;
    const { session } = this.connection;
    const { place, freshness, interrupted = called } = this.results;
    if (!receipt || !session?.served || this.#isKnown(waiter)) return;
    const pastFailover = freshness.covers(plus(called, formerPrimaryMs)) && freshness.covers(interrupted);
    const stage = pastFailover ? final : freshness.covers(called) ? fresh : early;
    if (this.#isCurrent(inquiry) && inquiry.stage >= stage) return;
    waiter.inquiry = { id: ++this.#lastID, session, history: place.history, stage };
    if (session.findsReceipts) session.send(findReceipt(this.#lastID, receipt, place));
    else waiter.inquiry.finding = { outcome: unknown };
  }

  #failure({ receipt, inquiry, position, called }: Waiter): WriteError | undefined {
    const { place, freshness, interrupted } = this.results;
    if (receipt) {
      const outcome = inquiry?.stage === final ? inquiry.finding?.outcome : undefined;
      if (outcome === undefined || outcome === committed) return undefined;
      return new WriteError(outcome === absent ? "lost" : "unknown");
    }
    // A new primary may be the one that took a write, so only a heartbeat from after any failover shows a loss.
    const failedOver =
      interrupted && interrupted.monotonic >= called.monotonic ? interrupted : plus(called, formerPrimaryMs);
    const short = position > place.position && freshness.covers(called) && freshness.covers(failedOver);
    return short ? new WriteError("unknown") : undefined;
  }

  /** Asks for another progress record in a moment, in case the one that follows the heartbeat seems too old. */
  #askAgain(): void {
    this.#timer ??= setTimer(() => {
      this.#timer = undefined;
      if (this.#waiters.size > 0) this.connection.send(awaitPosition(this.results.place.position));
    }, askAgainAfterMs);
  }
}
