// A client cannot tell a silent node from a slow link, but the node's peers can. So it keeps a spare link to one
// of them, which warns it, and takes its hello with no handshake. See journal/leaving-a-lost-node.md.

import { Link, type LinkHandlers, type WebSocketClass } from "./link.js";
import { lookLimitMs, recordIn } from "./move.js";
import { failoverSpreadMs, type Node, type Nodes } from "./nodes.js";
import { type Offer, readyFlag } from "./records.js";
import { askForSpare, ping, watch } from "./requests.js";
import { jitter } from "./time.js";

export const pingEveryMs = 20_000;
/** A client with no spare asks for one twice within this time, and then after twice as long each time. */
const firstAskMs = 3000;
const maxAskMs = 120_000;
/** With no spare, a client opens one when a ping has had no answer for this long, and up to `failoverSpreadMs` more. */
const consultAfterMs = 150;
/** It does that only so often, since handshakes would add to an overload. */
const consultEveryMs = 60_000;
/** If the node that it asks has gone since the offer, it tries up to so many. */
const consultTries = 3;
const retryMs = 100;
/** How long a spare that is taken has to answer, beside as long as it took to open. Its node is not dialled meanwhile. */
const answerWithinMs = 1400;

/** What one session has against the loss of its node. Times are on the monotonic clock. */
export class Lookout {
  /** The spare, on which nobody has signed in. */
  link: Link | undefined;
  /** Follows each warning that the session's node is silent. */
  warned: (() => void) | undefined;
  private backup: Node | undefined;
  private watched = 0;
  private asks = 0;
  private askAt = 0;
  private nextConsult = 0;
  private triesLeft = 0;
  private readonly consultDelayMs = consultAfterMs + Math.random() * failoverSpreadMs;
  /** Counts the pongs to come. A session would take one for the answer to its own ping, and misjudge the node's clock. */
  private owed = 0;
  /** When the spare was last asked, or 0 until it is open. */
  private pinged = 0;
  private taker: LinkHandlers | undefined;

  constructor(
    private readonly Socket: WebSocketClass,
    private readonly nodes: Nodes,
    private readonly node: Node,
    private readonly keeps: boolean,
  ) {}

  /** Whether only a new link could tell that the node is silent. */
  get mayConsult(): boolean {
    return !!this.backup && !this.link && (this.triesLeft > 0 || performance.now() >= this.nextConsult);
  }

  /** If the client knows its own node by the offer's name, then it would know the other one too. */
  offered({ node, from, to, keep }: Offer): void {
    const { nodes } = this;
    if (!this.watched) this.askAfter(firstAskMs);
    this.watched = node;
    const alone = nodes.all.length === 1 && this.node.name === from && to !== from;
    const named = nodes.all.find(({ name }) => name === to && to !== from);
    this.backup = nodes.backup = alone ? undefined : (named ?? nodes.others(this.node, 1)[0]);
    if (keep && this.backup && !this.link) this.open();
  }

  /** Follows each message from the session's node. It keeps the spare alive, or gives the request for one. */
  tend(): Uint8Array | undefined {
    const at = performance.now();
    if (!this.keeps) this.close();
    else if (this.link) {
      if (!this.pinged || at - this.pinged < pingEveryMs) return;
      if (this.owed) this.close();
      else this.ask(ping(0n));
    } else if (this.backup && at >= this.askAt) {
      this.askAfter(Math.min(firstAskMs * 2 ** this.asks++, maxAskMs));
      return askForSpare();
    }
  }

  /** Opens a spare once the node's answer is so much overdue. It gives the time until it must be called again. */
  consult(overdueMs: number): number {
    if (this.mayConsult) {
      if (overdueMs < this.consultDelayMs) return this.consultDelayMs - overdueMs;
      this.triesLeft = (this.triesLeft || consultTries) - 1;
      this.nextConsult = performance.now() + consultEveryMs;
      this.open();
    }
    return this.triesLeft ? retryMs : Infinity;
  }

  /** Has the spare open like a new link, once its node has answered anew. It may have been lost together with the other one. */
  take(taker: LinkHandlers): void {
    this.taker = taker;
    if (!this.pinged) return;
    this.link?.limit(answerWithinMs + Math.min(this.link.dialMs, answerWithinMs));
    this.ask(ping(0n));
  }

  /** Closes a spare that has yet to open, if a browser would hold other attempts back for it. It may lead to the lost node. */
  makeWay(): void {
    if (!this.pinged && this.nodes.inTurn) this.close();
  }

  close(): void {
    this.link?.close();
    this.link = undefined;
  }

  private askAfter(ms: number): void {
    this.askAt = performance.now() + jitter(ms);
  }

  private ask(request: Uint8Array): void {
    this.owed++;
    this.pinged = performance.now();
    this.link?.send(request);
  }

  private open(): void {
    const broke = (error: Error) => {
      this.close();
      this.taker?.broke(error, false);
      this.backup = this.nodes.others(this.node, 2).find((other) => other !== this.backup) ?? this.backup;
      if (!this.asks) this.askAfter(firstAskMs);
    };
    const received = (message: unknown) => {
      const record = recordIn(message);
      if (record?.kind === "warning") return this.warned?.();
      const pong = record?.kind === "pong";
      if (pong && !this.taker) this.link?.keep(handlers);
      if (pong && (--this.owed || !this.taker)) this.asks = this.triesLeft = 0;
      else if (pong && record.standing & readyFlag) this.taker?.opened?.();
      else broke(new Error("the node of the spare link is not ready"));
    };
    const handlers = { opened: () => this.ask(watch(this.watched)), received, broke };
    this.owed = this.pinged = 0;
    try {
      this.link = new Link(this.Socket, this.backup!, lookLimitMs, handlers);
    } catch {} // A browser throws for a URL that the page may not use.
  }
}
