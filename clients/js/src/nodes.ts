import { jitter } from "./time.js";

/** The time over which a dead node's clients reach the others. */
const failoverSpreadMs = 400;
const firstBackoffMs = 100;
const maxBackoffMs = 2000;
/** Keeps a client from a silent node while there are others, because each attempt at it costs a whole timeout. */
const silentBackoffMs = 3000;
const firstDialTimeoutMs = 1500;
const maxDialTimeoutMs = 15_000;

/** What a client remembers about one URL. Times are on the monotonic clock. */
export class Node {
  failures = 0;
  timeouts = 0;
  /** The end of the client's own backoff. */
  notBefore = 0;
  /** The end of the time that the node asked for. */
  refusedUntil = 0;

  constructor(readonly url: string) {}

  get due(): number {
    return Math.max(this.notBefore, this.refusedUntil);
  }

  /** It grows with each attempt that ran out, so that a slow link gets through. */
  get dialTimeoutMs(): number {
    return Math.min(firstDialTimeoutMs * (1 + this.timeouts), maxDialTimeoutMs);
  }
}

const pick = <T>(list: readonly T[]): T | undefined => list[Math.floor(Math.random() * list.length)];

/** Chooses where and when to connect. */
export class Nodes {
  /** If set, it is tried next and at once. */
  preferred: Node | undefined;
  private readonly all: readonly Node[];

  constructor(urls: readonly string[]) {
    if (urls.length === 0) throw new TypeError("no URL: a client needs the address of at least one node");
    this.all = urls.map((url) => {
      if (/^wss?:\/\/[^/\s]/.test(url)) return new Node(url);
      throw new TypeError(`${url} is not a node's URL: want ws://HOST:PORT or wss://HOST:PORT`);
    });
    this.preferred = this.all[0];
  }

  /** The node that may be tried soonest, and in how long. Ties are broken at random. */
  next(): [node: Node, waitMs: number] {
    const { preferred } = this;
    this.preferred = undefined;
    if (preferred) return [preferred, 0];
    const due = Math.min(...this.all.map((node) => node.due));
    return [pick(this.all.filter((node) => node.due === due))!, due - performance.now()];
  }

  /** An only URL may be a load balancer's, and lead to another node the next time. */
  other(node: Node): Node {
    return pick(this.all.filter((other) => other !== node)) ?? node;
  }

  /** Follows the end of a connection that worked, when what was known of the nodes is old. */
  forget(): void {
    for (const node of this.all) node.failures = node.timeouts = node.notBefore = 0;
  }

  /** A node that fails loses all its clients at once, so each waits for a random time. */
  spread(): void {
    const start = performance.now() + Math.random() * failoverSpreadMs;
    for (const node of this.all) node.notBefore = start;
  }

  /** Keeps the client away from a node for a while. */
  failed(node: Node, retryAfterMs: number): void {
    const at = performance.now();
    node.notBefore =
      Math.max(node.notBefore, at) + jitter(Math.min(firstBackoffMs * 2 ** node.failures++, maxBackoffMs));
    node.refusedUntil = at + retryAfterMs;
  }

  timedOut(node: Node): void {
    node.timeouts++;
    this.failed(node, 0);
    if (this.all.length > 1) node.notBefore = performance.now() + silentBackoffMs;
  }
}
