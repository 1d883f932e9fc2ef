import { clearTimer, jitter, type Moment, never, now, setTimer, since, type Timer } from "./time.js";

/** Gives a current JWT. If it throws or gives none, it is called again. */
export type TokenSource = () => string | null | undefined | Promise<string | null | undefined>;

/** A request for a token can hang for minutes on a phone that has changed networks. */
const fetchTimeoutMs = 15_000;
/** How often a new token is asked for before the old one expires. */
const refreshAttempts = 8;
const minRetryMs = 100;
/** How many fresh tokens in a row nodes may refuse before the client gives up. */
const maxRefusals = 3;
/** An older token may have turned bad while it waited for a busy node. */
const freshForMs = 2000;
/** An application's cache may give a token for a while after its refusal. For so long, it is not counted again. */
const repeatGraceMs = 3000;
/** The same for a token that a node had accepted, as before its key was replaced. */
const acceptedGraceMs = 60_000;
/** How a node ends its refusal of a token that is only too old. The device's own clock may be wrong. */
const expiredEnding = "token is expired";

/** Whether a node's refusal says that an operator has withdrawn the token. */
export const isRevocation = ({ message }: Error): boolean => message.endsWith("token was revoked");

/** Holds the token to sign in with, and replaces it before it expires. */
export class Tokens {
  token = "";
  private readonly source: TokenSource | undefined;
  private setAt: Moment = never;
  /** How often a token was set. */
  private changes = 0;
  /** Those that the last socket was given and has not accepted, oldest first. */
  private unanswered: string[] = [];
  /** The one that a refusal is known to be about: the hello's, or the last that was accepted. */
  judged = "";
  private refusals = 0;
  private lastGood = "";
  /** The last one that was refused, and when that first happened. */
  private lastRefused = { token: "", at: never };
  private acceptedAt: Moment = never;
  private lifetimeMs = 0;
  private timer: Timer | undefined;
  private readonly timeouts = new Set<Timer>();

  constructor(
    given: string | TokenSource,
    private readonly changed: (token: string) => void,
  ) {
    if (typeof given === "function") this.source = given;
    else if (typeof given === "string" && given) this.token = given;
    else throw new TypeError("no token: want a JWT, or a function");
  }

  /** Gives the token that a new socket begins with. */
  forHello(): string {
    this.judged = this.token;
    this.unanswered = [this.token];
    return this.token;
  }

  /** Makes sure that there is a token. One that ran out while the device slept is not worth a handshake. */
  async ensure(): Promise<void> {
    const expired = this.lifetimeMs > 0 && since(this.acceptedAt, now()) >= this.lifetimeMs;
    if (this.source && (!this.token || expired)) await this.fetch(this.source);
  }

  set(token: string): void {
    if (token === this.token) return;
    this.token = token;
    this.setAt = now();
    this.changes++;
    this.unanswered.push(token);
    this.lifetimeMs = 0;
    this.changed(token);
  }

  /** Hears that a node refused a token. Returns whether another may help, which the next socket then gets. */
  refused({ message }: Error): boolean {
    if ([this.judged, ...this.unanswered].some((sent) => sent !== this.token)) return true;
    if (!this.source) return false;
    const { token } = this;
    this.token = "";
    // It says nothing against the user, only that the token server is out of reach.
    if (message.endsWith(expiredEnding)) return true;
    const graceMs = token === this.lastGood ? acceptedGraceMs : repeatGraceMs;
    if (token !== this.lastRefused.token) this.lastRefused = { token, at: now() };
    else if (since(this.lastRefused.at, now()) < graceMs) return true;
    if (since(this.setAt, now()) < freshForMs) this.refusals++;
    return this.refusals < maxRefusals;
  }

  forget(): void {
    this.refusals = 0;
  }

  /** Asks for a new token when most of this one's life is over, and again until a node accepts one. */
  accepted(lifetimeMs: number): void {
    this.judged = this.unanswered.shift() ?? this.judged;
    this.lastGood = this.judged;
    this.acceptedAt = now();
    this.lifetimeMs = lifetimeMs;
    clearTimer(this.timer);
    const { source } = this;
    if (!source || !lifetimeMs) return;
    const marginMs = jitter(lifetimeMs / 3);
    const attempt = () => {
      this.timer = setTimer(attempt, Math.max(marginMs / refreshAttempts, minRetryMs));
      // If every attempt fails the token expires, and the next connection reports the error.
      this.fetch(source).catch(() => {});
    };
    this.timer = setTimer(attempt, lifetimeMs - marginMs);
  }

  /** Leaves no timer running. */
  stop(): void {
    clearTimer(this.timer);
    for (const timeout of this.timeouts) clearTimer(timeout);
    this.timeouts.clear();
  }

  private async fetch(source: TokenSource): Promise<void> {
    const before = this.changes;
    let timeout!: Timer;
    const late = new Promise<never>((_, reject) => {
      timeout = setTimer(() => reject(new Error("the token function timed out")), fetchTimeoutMs);
      this.timeouts.add(timeout);
    });
    try {
      const token = await Promise.race([source(), late]);
      if (!token) throw new Error("the token function gave no token");
      // A token that was set meanwhile is newer, and may be another user's.
      if (this.changes === before) this.set(token);
    } finally {
      clearTimer(timeout);
      this.timeouts.delete(timeout);
    }
  }
}
