// A client leaves a node that still answers only for a link that is already open, and whose node has
// just said that it is better. So a move that would not help costs a handshake and nothing else.

import { Link, type WebSocketClass } from "./link.js";
import { failoverSpreadMs, type Node, type Nodes } from "./nodes.js";
import { type Advice, Decoder, holdFlag, type NodeRecord, nowhere, readyFlag, roomFlag, stayFlag } from "./records.js";
import { ping } from "./requests.js";
import { clearTimer, jitter, setTimer, type Timer } from "./time.js";

/** The longest time between a stale client's looks at other nodes. Looks that are still under way stretch it. */
const probeEveryMs = 3000;
/** It takes that one's place if the node says to stay. */
const stayForMs = 30_000;
export const lookLimitMs = 15_000;
/** Bounds the looks that one piece of advice causes. */
const maxLooks = 32;

/** One look after another, at a list of nodes. */
interface Search {
  /** Whether it is on behalf of stale results. */
  stale: boolean;
  timer?: Timer;
  link?: Link;
}

/** Looks for a better node than that of one session. */
export class Scout {
  private readonly searches = new Set<Search>();
  private nextProbe = 0;
  /** The end of the time for which it heeds the node's advice to stay, or 0. */
  private toldToStay = 0;

  constructor(
    private readonly Socket: WebSocketClass,
    private readonly nodes: Nodes,
    private readonly node: Node,
    private readonly found: (link: Link, why: Error) => void,
  ) {}

  /** Takes a pong. A client cannot tell a node that is cut off from a primary that is down, so it leaves only for a node that is ready. */
  probe(standing: number, stale: boolean): void {
    const at = performance.now();
    if (standing & (readyFlag | holdFlag) || !stale) {
      this.toldToStay = 0;
      return;
    }
    if (standing & stayFlag) {
      this.toldToStay ||= at + jitter(stayForMs);
      if (at < this.toldToStay) return;
    }
    if (at < this.nextProbe) return;
    this.toldToStay = 0;
    this.nextProbe = at + jitter(probeEveryMs * (1 + 2 * this.searches.size));
    this.look(this.nodes.others(this.node, 1), stale);
  }

  /** If the client knows its own node by the advice's name, then it would know the other one too. */
  follow({ from, to, looks }: Advice, stale: boolean): void {
    const named = this.nodes.all.find((node) => node.name === to);
    if (named && to !== from) this.look([named], stale);
    else if (this.node.name !== from || to === from)
      this.look(this.nodes.others(this.node, Math.min(looks, maxLooks)), stale);
  }

  /** A short stall of a node, or of all of them, must not still be moving clients after it has passed. */
  liveAgain(): void {
    for (const search of this.searches) if (search.stale) this.cancel(search);
  }

  stop(): void {
    for (const search of this.searches) this.cancel(search);
  }

  private cancel(search: Search): void {
    clearTimer(search.timer);
    search.link?.close();
    this.searches.delete(search);
  }

  /** Tries nodes in turn until one is better. For stale results any ready node is. */
  private look([node, ...rest]: Node[], stale: boolean): void {
    if (!node) return;
    const wanted = stale ? readyFlag : readyFlag | roomFlag;
    const why = stale ? "the node is behind" : "another node has more room";
    const next = () => {
      this.searches.delete(search);
      this.look(rest, stale);
    };
    const received = (message: unknown) => {
      const record = recordIn(message);
      if (record?.kind === "pong" && (record.standing & wanted) === wanted) {
        this.searches.delete(search);
        this.found(search.link!, new Error(why));
      } else {
        search.link?.close();
        next();
      }
    };
    const dial = () => {
      const opened = () => search.link?.send(ping(0n));
      try {
        search.link = new Link(this.Socket, node, lookLimitMs, { opened, received, broke: next });
      } catch {
        next(); // A browser throws for a URL that the page may not use.
      }
    };
    const search: Search = { stale, timer: setTimer(dial, Math.random() * failoverSpreadMs) };
    this.searches.add(search);
  }
}

/** The record of a message on a link with no hello, if it is sound. */
export function recordIn(message: unknown): NodeRecord | undefined {
  try {
    const [record] = new Decoder(nowhere).records(message);
    return record;
  } catch {
    return undefined;
  }
}
