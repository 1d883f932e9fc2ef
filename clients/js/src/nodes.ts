import { crc32 } from "./hash.js";
import { jitter } from "./time.js";

/** The time over which a dead node's clients reach the others. */
export const failoverSpreadMs = 400;
/** The wait after a failed attempt doubles from this: up to the second while some node has not failed, and then up to the third. */
const firstBackoffMs = 100;
const untriedBackoffMs = 500;
const maxBackoffMs = 2000;
/** Keeps a client from a silent node while there are others. */
const silentBackoffMs = 3000;
/**
 * An attempt that has had no answer gets another beside it after this long, and the time doubles.
 * A client that no node has served yet has nothing turning stale, and waits three times as long.
 */
const firstHedgeMs = 1000;
const maxHedgeMs = 10_000;
/** How long an attempt may take. It may be in a busy node's queue, where starting again would only add work. */
const maxAttemptMs = 45_000;

/** A node that has failed this often is no better than one whose attempt hangs, which the network may have lost. */
const failuresPerAttempt = 4;

/** What a client remembers about one URL. Times are on the monotonic clock. */
export class Node {
  /** The URL as it is dialled. */
  readonly address: string;
  /** What advice calls the node. */
  readonly name: number;
  failures = 0;
  /** The attempts under way. */
  dialing = 0;
  /** The end of the client's own avoidance. */
  notBefore = 0;
  /** The end of the time that the node asked for. */
  refusedUntil = 0;

  constructor(readonly url: string) {
    const [, secure, host] = /^ws(s?):\/\/(?:[^/?@]*@)?([^/?\s]+)/.exec(url) ?? [];
    if (!host) throw new TypeError(`${url} is not a node's URL: want ws://HOST:PORT or wss://HOST:PORT`);
    const hostAndPort = /:\d+$/.test(host) ? host : `${host}:${secure ? 443 : 80}`;
    this.name = crc32(new TextEncoder().encode(hostAndPort.toLowerCase()));
    this.address = `${url}${url.includes("?") ? "&" : "?"}advice=2`;
  }
}

const shuffled = <T>(list: readonly T[]): T[] =>
  list
    .map((item) => [Math.random(), item] as const)
    .sort(([a], [b]) => a - b)
    .map(([, item]) => item);

/**
 * Chooses where and when to connect. The waits are the client's and not each URL's, so the work that
 * it offers a struggling cluster falls however many URLs it has.
 */
export class Nodes {
  /** If set, it is tried next and at once. */
  preferred: Node | undefined;
  /** Where the last node said to go if it is lost. It comes first among equals. */
  backup: Node | undefined;
  readonly all: readonly Node[];
  /** How many attempts have run out of time since one opened. */
  timeouts = 0;
  /** The earliest time for the next attempt. */
  private due = 0;
  private failures = 0;
  private served = false;

  constructor(urls: readonly string[]) {
    if (urls.length === 0) throw new TypeError("no URL: want ws://HOST:PORT or wss://HOST:PORT");
    this.all = urls.map((url) => new Node(url));
    this.preferred = this.all[0];
  }

  private get dialing(): number {
    return this.all.reduce((sum, node) => sum + node.dialing, 0);
  }

  private get hedgeMs(): number {
    return firstHedgeMs * (this.served ? 1 : 3) * 2 ** this.dialing;
  }

  /** Whether each attempt waits for the last. A browser opens one WebSocket to an address at a time (RFC 6455, 4.1). */
  get inTurn(): boolean {
    return this.all.every(({ name }) => name === this.all[0]!.name) && "isSecureContext" in globalThis;
  }

  /** How long the next attempt may take. One that a balancer has sent to a paused node may have to make way for the next. */
  get limitMs(): number {
    return this.inTurn ? Math.min(3 * this.hedgeMs * 2 ** this.timeouts, maxAttemptMs) : maxAttemptMs;
  }

  /** The node to try, and in how long. Ties are broken at random. */
  next(): [node: Node, waitMs: number] {
    const { preferred } = this;
    this.preferred = undefined;
    if (preferred) return [preferred, 0];
    const at = performance.now();
    const wait = (node: Node) => Math.max(this.due, node.notBefore, node.refusedUntil, at) - at;
    const load = (node: Node) => node.dialing + Math.floor(node.failures / failuresPerAttempt);
    const [best] = [this.backup ?? [], shuffled(this.all)]
      .flat()
      .sort((a, b) => load(a) - load(b) || wait(a) - wait(b) || a.failures - b.failures);
    return [best!, wait(best!)];
  }

  /** Follows the start of an attempt, and plans another in case that one gets no answer. */
  started(node: Node, hedgeMs = this.hedgeMs): void {
    this.due = performance.now() + Math.min(hedgeMs, maxHedgeMs) * (1 + Math.random() / 2);
    node.dialing++;
  }

  /** Follows the end of all attempts. */
  abandon(): void {
    this.due = this.timeouts = 0;
    for (const node of this.all) node.dialing = 0;
  }

  /** Some nodes besides one, in random order. An only URL may be a load balancer's, and lead to another node each time. */
  others(node: Node, count: number): Node[] {
    const others = shuffled(this.all.filter((other) => other !== node));
    return Array.from({ length: count }, (_, i) => others[i % others.length] ?? node);
  }

  /** Follows the end of a connection that worked. */
  lost(): void {
    this.served = true;
    this.forget();
  }

  /** What was known of the nodes is old. */
  forget(): void {
    this.failures = this.due = this.timeouts = 0;
    for (const node of this.all) node.failures = node.notBefore = 0;
  }

  /** Follows the end of a connection or an attempt at a node, which had served the client or not. */
  failed(node: Node, served: boolean, silent: boolean, retryAfterMs: number | undefined): void {
    const at = performance.now();
    node.failures++;
    node.notBefore = at + (silent && this.all.length > 1 ? silentBackoffMs : jitter(firstBackoffMs));
    node.refusedUntil = at + (retryAfterMs ?? 0);
    if (served) {
      // A node that fails loses all its clients at once, but one that sends them away paces them itself.
      if (retryAfterMs === undefined) this.due = at + Math.random() * failoverSpreadMs;
    } else if (this.dialing === 0) {
      const longestMs = this.all.some((other) => other.failures === 0) ? untriedBackoffMs : maxBackoffMs;
      this.due = at + jitter(Math.min(firstBackoffMs * 2 ** this.failures++, longestMs));
    }
  }
}
