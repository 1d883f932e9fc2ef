import { asError, type FanlightError } from "./errors.js";
import { NodeClock } from "./freshness.js";
import type { Link } from "./link.js";
import type { Scout } from "./move.js";
import {
  busyFlag,
  continuesFlag,
  Decoder,
  type Finding,
  type NodeRecord,
  type Progress,
  receiptsFlag,
  type Step,
} from "./records.js";
import { awaitPosition, ping } from "./requests.js";
import type { Results } from "./results.js";
import { type Lookout, pingEveryMs } from "./spare.js";
import { clearTimer, type Moment, never, now, setTimer, since, type Timer } from "./time.js";

/** How long a node may say nothing before it is pinged. One whose primary is down is quiet, but it answers. */
const quietLimitMs = 1400;
/** How long a pinged node may stay silent. */
const minPatienceMs = 1400;
const maxPatienceMs = 15_000;
/** How many round trips it may take instead, on a slow link. */
const patientTrips = 4;
/** After this long on one socket, earlier silences are forgotten. */
const settledAfterMs = 60_000;
/** The time between pings while results are stale. A better bound on the node's clock may be all that they need. */
const stalePingEveryMs = 1000;
/** How long a node has to answer, once its peer has said that it is silent. */
const secondOpinionMs = 100;
const earlyPings = 4;
const earlyPingEveryMs = 3000;
/** How long a busy node may say nothing, to a client that no spare would warn. */
const hushedQuietLimitMs = 2000;
/** After this long with no request, a node has closed the socket. */
const silenceLimitMs = 60_000;

/** Why a session ended. */
export type Ending =
  /** The node sent a close record. */
  | { why: "refused"; error: FanlightError }
  | { why: "broken" | "silent" | "violation"; error: Error }
  /** The client's own choice, which is nothing against the node. */
  | { why: "left"; error: Error; to?: Link };

/** What a session works for. */
export interface SessionOwner {
  readonly results: Results;
  /** The socket is open. The owner sends the hello. */
  opened(): void;
  /** The node has sent its first position. */
  serving(): void;
  /** Throws a Violation, and changes nothing, if the record does not fit. */
  advance(record: Step | Progress): void;
  found(finding: Finding): void;
  accepted(lifetimeMs: number): void;
  ended(ending: Ending): void;
}

/** The life of one socket: it hands records to its owner, keeps the node's clock, and notices silence. */
export class Session {
  served = false;
  /** The first pong tells, which comes before any position. */
  findsReceipts = false;
  private continues = false;
  /** Set while the socket is open. */
  private decoder: Decoder | undefined;
  private over = false;
  private timer: Timer | undefined;

  private readonly clock = new NodeClock();
  /** The latest reading of the node's clock in a progress record. */
  private freshAsOf = 0;
  private heard = now();
  private pinged = never;
  private pinging = false;
  private pings = 0;
  /** How often the client has spoken since its last ping, only to be heard. */
  private nudges = 0;
  /** When the node was found quiet, unless it has spoken since. */
  private suspected: Moment | undefined;
  /** Set from a warning until the node speaks. */
  private accused = false;
  private readonly started = performance.now();
  /** The least of how long connecting took and some pings. The first alone may have been a wait in a storm. */
  private tripMs = 0;

  /**
   * `silences` counts the recent sockets that fell silent, and each doubles the patience. A WebSocket
   * shows nothing of a message until all of it is in, so a very slow link looks like a silent node.
   */
  constructor(
    readonly link: Link,
    public silences: number,
    private readonly scout: Scout,
    readonly lookout: Lookout,
    private readonly owner: SessionOwner,
  ) {}

  /** Takes over the link, which is open, and has the owner send the hello. */
  start(): void {
    this.link.keep({
      received: (message) => this.received(message),
      broke: (error) => this.end({ why: "broken", error }),
    });
    this.lookout.warned = () => {
      this.accused = true;
      this.check();
    };
    this.tripMs = this.link.dialMs;
    this.decoder = new Decoder(this.owner.results.place);
    this.ping(this.heard);
    this.owner.opened();
    this.tick();
  }

  send(request: Uint8Array): void {
    if (this.decoder) this.link.send(request);
  }

  /** Tests the socket now, as after a change of network. */
  check(): void {
    if (!this.decoder) return;
    this.owner.results.freshness.hushed = never;
    this.suspected ??= now();
    this.tick();
  }

  end(ending: Ending): void {
    if (this.over) return;
    this.over = true;
    if (this.continues && this.decoder) this.owner.results.salvage(this.decoder.salvage());
    this.decoder = undefined;
    this.owner.results.freshness.hushed = never;
    clearTimer(this.timer);
    this.link.close();
    this.scout.stop();
    this.owner.ended(ending);
  }

  private silent(): void {
    if (!this.accused) this.silences++;
    this.end({ why: "silent", error: new Error(`${this.link.node.url} is silent`) });
  }

  private received(message: unknown): void {
    this.heard = now();
    this.suspected = undefined;
    this.accused = false;
    try {
      for (const record of this.decoder?.records(message) ?? []) {
        this.handle(record);
        if (this.over) return;
      }
    } catch (error) {
      this.end({ why: "violation", error: asError(error) });
      return;
    }
    this.judge();
    // A background tab's timers are slow, but its messages are not.
    this.pingIfDue(this.heard);
    const request = !this.over && this.owner.results.freshness.hushLeftMs <= 0 && this.lookout.tend();
    if (request) this.send(request);
  }

  private handle(record: NodeRecord): void {
    const { owner } = this;
    const { results } = owner;
    switch (record.kind) {
      case "step":
      case "progress":
        if (!this.served) {
          this.served = true;
          owner.serving();
          if (this.over) return;
        }
        // The record may have waited, on the link or behind a slow listener, and so may the timer.
        if (record.kind === "step" || results.place.history) results.freshness.judge();
        if (this.over) return;
        owner.advance(record);
        if (record.kind === "progress") this.confirm(record.freshAsOf);
        break;
      case "pong":
        this.pinging = false;
        if (record.standing & busyFlag && this.served) results.freshness.hushed = this.heard;
        this.findsReceipts = !!(record.standing & receiptsFlag);
        this.continues = !!(record.standing & continuesFlag);
        results.learn(this.continues);
        this.tripMs = Math.min(this.tripMs, patientTrips * since(this.pinged, this.heard));
        this.clock.sync(this.pinged, record.clock, this.heard);
        results.freshness.allowFor(this.clock.roundTripMs);
        this.confirm(0);
        this.scout.probe(record.standing, results.freshness.stale);
        break;
      case "advice":
        this.scout.follow(record, results.freshness.stale);
        break;
      case "offer":
        this.lookout.offered(record);
        break;
      case "finding":
        owner.found(record);
        break;
      case "accept":
        owner.accepted(record.lifetimeMs);
        break;
      case "reject":
        results.reject(record.id, record.error);
        break;
      case "cursor":
        results.renew(record.id, record.cursor);
        break;
      case "close":
        this.end({ why: "refused", error: record.error });
    }
  }

  private confirm(reading: number): void {
    this.freshAsOf = Math.max(this.freshAsOf, reading);
    if (this.freshAsOf > 0) this.owner.results.freshness.confirm(this.clock.local(this.freshAsOf), this.heard);
  }

  private judge(): void {
    const { results } = this.owner;
    if (results.place.history) results.freshness.judge();
    if (!results.freshness.stale) this.scout.liveAgain();
  }

  /** Pings, notices silence, and plans its own next call. A message only moves `heard`, so it costs no timer. */
  private tick(): void {
    clearTimer(this.timer);
    this.judge();
    if (this.over) return;
    const at = now();
    const quietMs = since(this.heard, at);
    if (quietMs >= silenceLimitMs) {
      this.end({ why: "left", error: new Error("the device slept") });
      return;
    }
    const { freshness } = this.owner.results;
    const hushMs = Math.min(freshness.hushLeftMs, this.lookout.mayConsult ? hushedQuietLimitMs - quietMs : Infinity);
    if (hushMs > 0) {
      this.timer = setTimer(() => this.tick(), hushMs);
      return;
    }
    freshness.hushed = never;
    // Patience runs from now, so that a client that was itself paused does not blame its node.
    if (quietMs >= quietLimitMs) this.suspected ??= at;
    this.pingIfDue(at);
    if (!this.suspected && at.monotonic - this.started >= settledAfterMs) this.silences = 0;
    let waitMs = quietLimitMs - quietMs;
    if (this.suspected) {
      const leastMs = this.accused ? secondOpinionMs : Math.min(minPatienceMs * 2 ** this.silences, maxPatienceMs);
      const suspectedMs = at.monotonic - this.suspected.monotonic;
      waitMs = Math.max(leastMs, this.tripMs) - suspectedMs;
      if (waitMs > 0) waitMs = Math.min(waitMs, this.lookout.consult(suspectedMs - this.tripMs));
    }
    if (waitMs <= 0) this.silent();
    else this.timer = setTimer(() => this.tick(), waitMs);
  }

  private pingIfDue(at: Moment): void {
    const { stale, hushLeftMs } = this.owner.results.freshness;
    // A link may only have seemed slow, in a storm, and a warning should not wait for that.
    const remeasures = this.lookout.link && this.tripMs > secondOpinionMs && this.pings < earlyPings;
    const everyMs = stale ? stalePingEveryMs : remeasures ? earlyPingEveryMs : pingEveryMs;
    if (!this.pinging && hushLeftMs <= 0 && (this.suspected || since(this.pinged, at) >= everyMs)) this.ping(at);
    // The pong may lie behind a long backlog, and a node ends a client that says nothing.
    if (this.pinging && since(this.pinged, at) >= pingEveryMs * (1 + this.nudges)) {
      this.nudges++;
      this.send(awaitPosition(0n));
    }
  }

  private ping(at: Moment): void {
    this.pinged = at;
    this.pinging = true;
    this.nudges = 0;
    this.pings++;
    this.send(ping(this.owner.results.place.position));
  }
}
