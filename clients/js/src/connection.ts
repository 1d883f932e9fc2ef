import { claimsOf } from "./claims.js";
import { asError, badToken, type FanlightError } from "./errors.js";
import { Link, type LinkHandlers, type WebSocketClass } from "./link.js";
import { Listeners } from "./listeners.js";
import { Scout } from "./move.js";
import { failoverSpreadMs, type Node, Nodes } from "./nodes.js";
import { refresh } from "./requests.js";
import { type Ending, Session, type SessionOwner } from "./session.js";
import { Lookout } from "./spare.js";
import { clearTimer, setTimer, type Timer } from "./time.js";
import { isRevocation, type TokenSource, Tokens } from "./token.js";

/** Where and as whom a client connects. */
export interface ConnectionOptions {
  /** A `ws://` or `wss://` address, or those of several nodes. The client starts with the first, and fails over to the others. */
  url: string | readonly string[];
  /** A JWT, or a function that gives one. The function is called again before its token expires, and if a node refuses it. */
  token: string | TokenSource;
  /**
   * The last token that the function gave this user in an earlier run, even if it has expired. It says whose saved rows
   * to show while the function hangs or fails, and is sent to no node. Forget it when the user signs out.
   */
  lastToken?: string | null | undefined;
  /** Set it to false to do without the second, idle socket by which a client leaves a silent node in half a second, in place of two. */
  spare?: boolean;
  /** For a runtime with no WebSocket of its own, such as Node.js 20. */
  WebSocket?: WebSocketClass;
}

/** What a connection works for. */
export interface ConnectionOwner extends Pick<SessionOwner, "results" | "advance" | "found"> {
  /** Sends the hello, and all that the client holds and wants. After a step that did not fit, a replay would only bring it again. */
  greet(token: string, wantReset: boolean): void;
  connected(url: string): void;
  disconnected(url: string, error: Error): void;
  /** The connection has stopped, because trying again would not help. */
  failed(url: string, error: FanlightError): void;
}

/** Makes one session after another, from `start` until `stop`. */
export class Connection {
  readonly tokens: Tokens;
  readonly tokenListeners = new Listeners<void>();
  readonly nodes: Nodes;
  private readonly Socket: WebSocketClass;
  private readonly keepsSpare: boolean;
  running = false;
  session: Session | undefined;
  /** The attempts under way. The first to open gets the session. */
  private readonly dialing = new Set<Link>();
  /** The wait before the next attempt, or for its token. */
  private attempt: { timer: Timer; waitMs: number } | undefined;
  private wantReset = false;
  /** How many open sockets have fallen silent of late. */
  private silences = 0;

  constructor(
    options: ConnectionOptions,
    private readonly owner: ConnectionOwner,
  ) {
    this.nodes = new Nodes([options.url ?? []].flat());
    this.tokens = new Tokens(options.token, (token) => {
      this.send(refresh(token));
      owner.results.onOutdated?.();
      this.takeClaims(claimsOf(token));
    });
    const { lastToken } = options;
    if (lastToken && typeof lastToken !== "string") throw new TypeError("lastToken is not a JWT");
    owner.results.claims = claimsOf(this.tokens.token || lastToken || "");
    this.keepsSpare = options.spare !== false;
    this.Socket = options.WebSocket ?? globalThis.WebSocket;
  }

  /** The node that serves the client. */
  get url(): string | undefined {
    return this.session?.served ? this.session.link.node.url : undefined;
  }

  /** With no open socket it does nothing, because the next hello says it all again. */
  send(request: Uint8Array): void {
    this.session?.send(request);
  }

  start(): void {
    if (this.running) return;
    if (!this.Socket) throw new TypeError("no WebSocket: set that option to the package ws");
    this.running = true;
    this.tokens.forget();
    this.plan();
  }

  stop(): void {
    this.running = false;
    this.abandon();
    this.tokens.stop();
    this.session?.end({ why: "left", error: new Error("the client is offline") });
  }

  /** The network may be another one now, so an open socket is in doubt and earlier failures mean nothing. */
  wake(): void {
    this.session?.check();
    if (!this.attempt || this.attempt.waitMs <= 0) return;
    this.nodes.forget();
    this.plan();
  }

  private takeClaims(claims: string): void {
    const { results } = this.owner;
    if (claims === results.claims) return;
    results.keeper?.leaveClaims();
    results.claims = claims;
    results.keeper?.restore();
    if (!this.url) results.unserved();
    this.tokenListeners.emit();
  }

  private cancel(): void {
    clearTimer(this.attempt?.timer);
    this.attempt = undefined;
  }

  private abandon(): void {
    this.cancel();
    for (const link of this.dialing) link.close();
    this.dialing.clear();
    this.nodes.abandon();
  }

  private plan(): void {
    this.cancel();
    const [node, waitMs] = this.nodes.next();
    const dial = async () => {
      attempt.waitMs = 0;
      try {
        await this.tokens.ensure();
        await this.owner.results.keeper?.restored;
        if (this.attempt === attempt) this.dial(node);
      } catch (error) {
        if (this.attempt === attempt) this.ended(node, { why: "broken", error: asError(error) });
      }
    };
    const attempt = { timer: setTimer(dial, Math.max(waitMs, 0)), waitMs };
    this.attempt = attempt;
  }

  private dial(node: Node): void {
    const link: Link = new Link(
      this.Socket,
      node,
      this.nodes.limitMs,
      this.attempting(node, () => link),
    );
    this.dialing.add(link);
    this.nodes.started(node);
    this.plan();
  }

  private attempting(node: Node, linkOf: () => Link): LinkHandlers {
    return {
      opened: () => {
        const link = linkOf();
        this.dialing.delete(link);
        this.abandon();
        this.begin(link);
      },
      broke: (error, timedOut) => {
        if (timedOut) this.nodes.timeouts++;
        this.dialing.delete(linkOf());
        node.dialing--;
        this.ended(node, { why: "broken", error });
      },
    };
  }

  private begin(link: Link): void {
    const { owner, tokens } = this;
    const { node } = link;
    const scout = new Scout(this.Socket, this.nodes, node, (to, error) => session.end({ why: "left", error, to }));
    const lookout = new Lookout(this.Socket, this.nodes, node, this.keepsSpare);
    const session = new Session(link, this.silences, scout, lookout, {
      results: owner.results,
      advance: owner.advance,
      found: owner.found,
      opened: () => owner.greet(tokens.forHello(), this.wantReset),
      serving: () => owner.connected(node.url),
      accepted: (lifetimeMs) => {
        tokens.accepted(lifetimeMs);
        owner.results.accept(claimsOf(tokens.judged));
      },
      ended: (ending) => this.ended(node, ending),
    });
    this.session = session;
    session.start();
  }

  private ended(node: Node, ending: Ending): void {
    const { nodes } = this;
    const served = !!this.session?.served;
    const lookout = this.session?.lookout;
    // Only an ordinary attempt waits for a new token, as after a refusal.
    if (ending.why === "left" || ending.why === "refused") lookout?.close();
    if (served) {
      this.tokens.forget();
      this.wantReset = ending.why === "violation";
      nodes.lost();
    }
    if (this.session) this.silences = this.session.silences;
    this.session = undefined;
    this.tokens.stop();

    if (ending.why === "refused" && isRevocation(ending.error)) this.owner.results.revoke(claimsOf(this.tokens.judged));

    const retryAfterMs = ending.why === "refused" ? ending.error.retryAfterMs : undefined;
    const final = ending.why === "refused" && !retryAfterMs;
    if (final && !(ending.error.code === badToken && this.tokens.refused(ending.error))) {
      this.running = false;
      this.owner.failed(node.url, ending.error);
      return;
    }
    if (ending.why !== "left") nodes.failed(node, served, ending.why === "silent", retryAfterMs);
    else if (ending.to) this.begin(ending.to);
    else nodes.preferred = node;
    lookout?.makeWay();
    const spare = lookout?.link;
    if (spare) {
      this.dialing.add(spare);
      nodes.started(spare.node, failoverSpreadMs);
      lookout.take(this.attempting(spare.node, () => spare));
    }
    if (this.running && !this.session) this.plan();
    this.owner.results.unserved();
    this.owner.disconnected(node.url, ending.error);
  }
}
